# bindings-7: each waiting Java callback costs a thread

- **Found by:** an independent tester (a model).
- **Symptom:** With 3,000 callbacks that each joined a lookup, 1,900 futures failed at a limit of 1,024 threads.
- **Cause:** The one queue was FIFO, so a lookup completed only after every earlier callback had started and blocked.
- **Fix:** That of [bindings-2](bindings-2-java-callbacks-deadlock.md): the lookups have another queue. The same run had at most 170 threads on an
  overloaded machine. If no thread can start, a completion stays queued.
- **Test:** The reproduction `bindings-7`.
- **Cost:** None.
