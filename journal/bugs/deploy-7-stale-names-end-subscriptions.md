# deploy-7: stale DNS records end subscriptions

- **Found by:** an independent tester (a model).
- **Cause:** clients treated `WrongReplica` as permanent, also for a host name.
- **Fix:** for a host name, calls wait. The link keeps the cause, so that a status query and the timeout of `connect` still explain exchanged names.
  A name that leads to another cluster still fails at once, because that looks the same as a wrong certificate.
- **Test:** `clients_wait_while_each_host_name_leads_to_another_replica`.
