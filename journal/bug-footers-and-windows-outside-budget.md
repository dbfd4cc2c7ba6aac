# Parquet footers and zstd windows were outside the memory limit

- **Found by:** The developers, who had listed it as a limit.
- **How it showed:** A footer of 24 MiB took 442 MiB, and a load opens one input for every two threads. Each zstd input could add 128 MiB.
- **Cause:** An input holds this memory while it waits for the decoding threads, so a plain reservation could have deadlocked with them.
- **Fix:** An input that needs more than 8 MiB reserves it from the memory for decoding, and a load has one such input open at a time. It
  takes the load's whole share of the process's budget at once, so the threads never wait for that while it is open. A row group may use
  what its own footer leaves. The window is read from the header of each frame.
- **Cost:** Files with a footer above 256 KiB, or written with `zstd --long`, are opened one after another; their rows are still decoded on
  all threads. On a server, such loads wait for each other.
- **What remains:** A thread that is alone never waits for an input. So a row group that needs nearly all the memory for decoding can run
  beside the large footer or window of another file.
- **Later:** Taking the whole share [stalled loads](bug-large-footer-stalls-load.md).
- **Test:** `large_footers_and_windows_are_reserved_for_one_input_at_a_time`.
