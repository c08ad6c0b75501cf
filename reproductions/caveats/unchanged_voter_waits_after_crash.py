"""A member that is not upgraded yet keeps the upgraded voter from answering after a crash, although that voter's executable is unchanged.

standby: one voter and one standby. voter: three voters, of which replica 1 does not return from the crash.
All but the last member are upgraded to a rebuild, a request executes, and all are killed. Then every
replica starts with that same rebuild. CONTROL=1 upgrades the last member too. Needs caveats_services.rs.
"""

import signal

from fixture import IS_CONTROL, ProductFault, check_cases, create_service, run_test, wait_until


def check_start(case):
    voters = [0] if case == "standby" else [0, 1, 2]
    cluster = create_service("balance", case).create_files(len(voters))
    cluster.start_replicas(voters).wait_until_ready().run_command("submit", 100)
    last = cluster.add_member(1, "--standby") if case == "standby" else 2
    for replica in sorted(cluster.replicas):
        if replica != last or IS_CONTROL:
            cluster.stop_replicas([replica], signal.SIGTERM)
            cluster.start_other_build(replica)
            cluster.wait_until_ready()
    cluster.run_command("submit", 100)
    # A voter accepts only the requests that its log held before the crash.
    commit = cluster.get_status()["commit"]
    wait_until(lambda: cluster.list_statuses()[0]["synced_op"] >= commit, 30, "replica 0 lags")
    cluster.stop_replicas(cluster.replicas)
    for replica in (0, last):
        cluster.start_other_build(replica)
    balance = cluster.read_from(0, VSRLOG_TIMEOUT_MS="45000")
    cluster.print_status()
    print(cluster.read_log(last)[-500:])
    cluster.delete_files()
    if balance != "200":
        raise ProductFault(f"replica 0 answers {balance}")
    return f"the balance is {balance}"


run_test(lambda: check_cases(check_start, ["standby", "voter"]), "an answer")
