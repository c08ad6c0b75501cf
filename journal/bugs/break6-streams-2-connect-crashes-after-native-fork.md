# break6-streams-2: Python's `connect` crashes in the child of a fork from C

- **Found by:** an independent tester (a model).
- **Symptom:** A child that ran some threads and then connected had a segmentation fault every time, also under uWSGI.
- **Cause:** The Python fix of clients4-4 kept the handles of the threads that connect. A fork from C runs no handler of Python, so the child inherited them, and detached or joined a
  thread whose memory glibc had reused.
- **Fix:** That fix is undone. No release had it.
- **Cost:** [clients4-4](clients4-4-fork-during-first-connect.md) is open again in Python.
- **Test:** The reproduction `break6-streams-2`.
