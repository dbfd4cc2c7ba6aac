# A finalization that lost its swap left its checkpoint

**Found by** the simulator, with `--topology agents`.

**How it showed.** After a collection, an unreachable `.final` object was left.

**Cause.** The put of that checkpoint was delayed, and a new epoch won the swap. A sweep deleted only files below the bound on sequences, which
follows the objects under `data/`, and the name had none.

**Fix.** A published final checkpoint is always below that bound. One that is not, and that the head's sequence has passed, has lost its swap, and is
deleted.

**Cost.** None.

**Test.** `a_collection_deletes_the_checkpoint_of_a_finalization_that_has_lost_its_swap`.
