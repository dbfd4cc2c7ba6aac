# A directory on an unrecognized network file system was accepted

**Found by** a model that read the code. No such mount was available, so only the parser of the mount table is tested.

**Cause.** The check had a list of network file systems, and accepted every other type.

**Fix.** It has a list of local types instead, as it had for FUSE. That list includes the directories that a host shares with its virtual machine.

Without the mount table of Linux, every directory was still accepted. `statfs` now decides there: by the flag `MNT_LOCAL` on macOS and FreeBSD, which was only
type-checked for macOS, and by the type's number on Linux without `/proc`.

**Cost.** A rare local file system is refused, and the error names its type. Other systems than these three refuse every directory.

**Limits.** A virtual machine cannot see what its host has mounted, and refusing all shared directories would refuse every bind mount of Docker Desktop and WSL. The start-up check of a bucket has a like
limit: a store that ignores one condition in N answers a check of fewer puts exactly as a correct store does, so no finite check refuses every such store.

**Test.** `the_innermost_and_topmost_mount_decides`, `statfs_decides_without_a_mount_table`. `a_network_file_system_that_the_host_has_mounted_is_refused` is expected to fail.
