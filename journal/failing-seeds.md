# The failing seeds after the new data path

Seeds 0 to 999,999 at commit `190fa81`: 53 fail. No replica applied different entries at one op, and no checker reported a lost committed entry, but a run ends at its first violation.
Any change of the schedules moves the seeds, so reproduce them at that commit.

An earlier, partial run had twelve clients that never got an answer. Lost successors of a lost request kept the entry point backlogged, and a backlog suppressed the resend. That is fixed.

| Seed | Diagnosis |
|---|---|
| 606955 | The checker read a whole file with an unreadable block. Fixed. |
| 207566 | The only voter declared a segment lost while an unreachable standby had it, and uploaded the intact blocks. Whether the rule or the checker must change is open. |
| 725196 | A reset kept the future timestamp, because of a threshold. [Fixed](bugs/seed-725196-reset-keeps-lead.md). |
| 642681 | A delayed `Recovery` of an earlier boot revoked a token. Not fixed. |
| 47699 | The drain window grew tenfold in one step, apparently because a header counts as a whole body in its rate. Not fixed. |

The others are not diagnosed. `resumption-default.md` has the consequence of five of them.

```text
47699 failed: overload: replica 0 has queued 566209 bytes for a link, over 564281
50449 failed: overload: replica 0 has queued 331302 bytes for a link, over 330540
105609 failed: B is resumed with Position { epoch: Epoch(1), view: View(15), head: (View(9), OpNumber(17)
109853 failed: no progress: [ReplicaId(1), ReplicaId(5)] are not resumed
140799 failed: overload: replica 0 has queued 469950 bytes for a link, over 442005
146028 failed: the timestamp of entry 7.142 is 2.082365393s ahead of the correct clocks
168768 failed: no progress: the healed replicas [ReplicaId(0), ReplicaId(1), ReplicaId(2), ReplicaId(3), 
182799 failed: overload: the goodput is 1468 of 1476 requests in 11s
185455 failed: the executor of B lacks chunk c22f379f0ee9d87c, without a disk fault
199799 failed: overload: replica 0 has queued 636776 bytes for a link, over 631500
207566 failed: segment 000000000003-7857185790548340477390ebaa571858 is uploaded with wrong content
217931 failed: no progress: the healed replicas [ReplicaId(1), ReplicaId(3), ReplicaId(2)] never reached 
232349 failed: overload: the goodput is 616 of 624 requests in 11s
303049 failed: overload: replica 0 has queued 281454 bytes for a link, over 281190
304032 failed: no progress: [ReplicaId(4), ReplicaId(1), ReplicaId(5)] are not resumed
310599 failed: overload: the latency is 649.057983ms afterwards, and was 426.649214ms
318325 failed: full disks block a read
328449 failed: overload: replica 0 has queued 806544 bytes for a link, over 693270
421087 failed: A is resumed with Position { epoch: Epoch(1), view: View(1), head: (View(1), OpNumber(41))
421347 failed: the executor of E lacks chunk f85ffdc1998513f3, without a disk fault
425307 failed: no progress: [ReplicaId(3), ReplicaId(0)] are not resumed
451009 failed: no progress: [ReplicaId(5)] are not resumed
498125 failed: full disks block a read
508570 failed: C is resumed with Position { epoch: Epoch(1), view: View(3), head: (View(3), OpNumber(31))
510465 failed: no progress: [ReplicaId(2)] are not resumed
533649 failed: overload: the goodput is 308 of 324 requests in 11s
534785 failed: no progress: the healed replicas [ReplicaId(0), ReplicaId(1), ReplicaId(2), ReplicaId(3), 
553889 failed: no progress: the healed replicas [ReplicaId(0), ReplicaId(1), ReplicaId(2), ReplicaId(3), 
559249 failed: overload: the goodput is 2174 of 2208 requests in 11s
575299 failed: overload: replica 0 has queued 426831 bytes for a link, over 426167
586949 failed: overload: the goodput is 571 of 576 requests in 11s
598949 failed: overload: replica 0 has queued 314028 bytes for a link, over 313348
606955 failed: B frees segment 0, which it has not read from the archive
618844 failed: segment 000000000009-960b65d0789068a9cbb1862135cadf59 is uploaded with wrong content
631897 failed: D is resumed with Position { epoch: Epoch(1), view: View(3), head: (View(3), OpNumber(28))
635179 failed: no progress: the healed replicas [ReplicaId(0), ReplicaId(1), ReplicaId(2), ReplicaId(3)] 
642681 failed: no progress: [ReplicaId(5)] are not resumed
693466 failed: no progress: the healed replicas [ReplicaId(0), ReplicaId(1), ReplicaId(2), ReplicaId(3)] 
716398 failed: no progress: [ReplicaId(2), ReplicaId(3)] are not resumed
725196 failed: the timestamp of entry 10.79 is 725.662417ms ahead of the correct clocks
735708 failed: segment 000000000003-e5b9ca0b5acadae1d2f4bc7bf416df99 is uploaded with wrong content
741554 failed: no progress: [ReplicaId(2), ReplicaId(6)] are not resumed
753359 failed: segment 000000000002-d8cb98ab99579fc1530861c1359aa01c is uploaded with wrong content
753800 failed: no progress: [ReplicaId(1), ReplicaId(4)] are not resumed
760199 failed: overload: replica 2 has queued 505850 bytes for a link, over 503318
791540 failed: no progress: the healed replicas [ReplicaId(0), ReplicaId(1), ReplicaId(2), ReplicaId(3), 
866831 failed: no progress: [ReplicaId(2)] are not resumed
893175 failed: the executor of C lacks chunk 5df435eaa549a48a, without a disk fault
897406 failed: no progress: [ReplicaId(1), ReplicaId(0)] are not resumed
954546 failed: segment 000000000000-56088b36eb60270ad0f1597a8390840b is uploaded with wrong content
970051 failed: no progress: [ReplicaId(1)] are not resumed
990265 failed: no progress: [ReplicaId(5), ReplicaId(0), ReplicaId(2)] of view 20 stopped committing, wit
999476 failed: A is resumed with Position { epoch: Epoch(3), view: View(5), head: (View(5), OpNumber(60))
```
