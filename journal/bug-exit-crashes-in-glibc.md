# A successful command ended with SIGSEGV

- **Found by:** a model tester of the operator's tools, once in about 3,650 commands.
- **Symptom:** `verify` printed its result, and then crashed in glibc's `pthread_detach`.
- **Probable cause:** `shutdown_background` tells the runtime's threads to end, and detaches them meanwhile. In glibc, that can read the freed stack of a thread that has just ended.
- **Fix:** The command line exits without shutting its runtime down, and a server's pools are joined on a thread of their own.
- **Test:** None: the crash did not repeat, so the fix is unverified.
