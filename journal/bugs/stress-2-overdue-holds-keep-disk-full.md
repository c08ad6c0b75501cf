# stress-2: expiring holds keep a disk full

- **Found by:** an independent tester (a model).
- **Symptom:** Three million holds fill a disk of 400 MiB. Deletions let them expire at first. Then the history is empty, a million holds stay open, and no transfer commits.
- **Cause:** Expiries make the chunk file grow, from 196 to 274 MiB in one run. The file keeps its free blocks, the reserve gets no credit for them, and timers do not fire on a full disk.
- **The script had become too weak.** Since the time with full disks is an outage, the holds are not yet overdue after the first deletion, and its one transfer committed. It
  now continues until all holds have expired, and failed in one of three runs.
- **Open:** Two designs were considered, and neither was built. Crediting the free blocks to the reserve, or returning them to the file system, both remove space on which the
  next checkpoint relies: free blocks can be too fragmented, and another program can take returned ones. A deletion could then fail to free a disk.
- **Test:** The reproduction `stress-2`.
