# datapath-7: killed clients blocked large requests for 22 s

- **Found by:** an independent tester (a model).
- **How it showed:** After 4,000 sending clients were killed, another client's appends of 40 kB got almost no reply for 22 s.
- **Cause:** The waiting bodies of dead connections took the reassembly budget in turns, for 5 s each.
- **Fix:** After 1 s of silence, a client must answer a probe before its waiting body is allocated.
- **Test:** `waiting_bodies_of_silent_clients_are_not_allocated`.
- **Cost:** One round trip for a body that has waited for over 1 s.
