# A directory on an unrecognized network file system was accepted

**Found by** a model that read the code. No such mount was available, so only the parser of the mount table is tested.

**Cause.** The check had a list of network file systems, and accepted every other type.

**Fix.** It has a list of local types instead, as it had for FUSE. That list includes the directories that a host shares with its virtual machine.

**Cost.** A rare local file system is refused, and the error names its type.

**Limits.** Only Linux has the mount table, and a virtual machine cannot see what its host has mounted. The start-up check of a bucket has a like
limit: a store that ignores one condition in N answers a check of fewer puts exactly as a correct store does, so no finite check refuses every such store.

**Test.** `the_innermost_and_topmost_mount_decides`.
