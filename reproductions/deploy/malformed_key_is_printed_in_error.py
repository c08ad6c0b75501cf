"""An error about a private key file must not contain the key.

Steps:
1. Replace the newlines of a key file with spaces, as `echo $KEY > FILE` does, or with the two characters `\\n`, as JSON does.
2. Run `trim` with that operator key, and `certificate issue` with that authority key. Change a running replica's key file too.

Expected: no output or log line contains the key. CONTROL=1 truncates the files instead. Requires root.
"""

import re

import support


def run_scenario():
    support.mount_memory_file_system(1000)
    cluster = support.Cluster("--replica-count", 1)
    cluster.start_replicas([0])

    def read_replica_log():
        support.wait_until(lambda: "stay in use" in cluster.read_log(0), 20)
        return cluster.read_log(0)

    leaked_names = []
    for name, separator, read_output in [
        (
            "operator.key",
            " ",
            lambda: cluster.run_command("trim", "--before-op", 1, check=False).text,
        ),
        (
            "authority.key",
            "\\n",
            lambda: cluster.run_command("certificate", "issue", "--client", "a", check=False).text,
        ),
        ("replica-0.key", " ", read_replica_log),
    ]:
        path = f"{cluster.directory}/certificates/{name}"
        lines = support.read_file(path).splitlines()
        support.write_file(
            path, "\n".join(lines[:-1]) if support.IS_CONTROL else separator.join(lines) + "\n"
        )
        output = read_output()
        byte_lists = re.findall(r"\[(\d+(?:, \d+)+)\]", output)
        decoded = output + "".join(
            chr(int(number)) for numbers in byte_lists for number in numbers.split(", ")
        )
        print(f"{name}: {output.splitlines()[-1][:260]}")
        if all(line in decoded for line in lines[1:-1]):
            leaked_names.append(name)
    if leaked_names:
        raise support.ProductFault(f"the messages contain all of {', '.join(leaked_names)}")


support.run_test(run_scenario)
