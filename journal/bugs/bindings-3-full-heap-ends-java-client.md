# bindings-3: a full heap ends a Java client

- **Found by:** an independent tester (a model).
- **Symptom:** After one `OutOfMemoryError`, no future of the client completed again, although its calls executed.
- **Cause:** The dispatcher allocated outside its `try` block and in its handler, and died.
- **Fix:** The dispatcher keeps the native completion and repeats its step. The pools wait on monitors, which allocate nothing on the heap, and repeat
  a completion that has failed.
- **Test:** The reproduction `bindings-3`. Its process limit of 100 s had been set while the first job ended the run. All 40 jobs took 190 s on a loaded machine,
  156 s of that in 3,034 full collections, because each completion frees a little memory for the job. That limit is now 800 s. Each append still has 20 s.
- **Cost:** None.
