"""Release 0.2.0 has paid the unique reference `4711.0` as text. After the upgrade, an overlapping file with that row is refused.

The error advises plain digits, which are another reference, so the row is paid again. With CONTROL=1 both files have `4711`.
"""

from support import IS_CONTROL, ProductFault, create_cluster, run_script

REFERENCE = "4711" if IS_CONTROL else "4711.0"


def run_scenario(work_directory):
    cluster = create_cluster(work_directory / "c", "fernhollow", "e037aad9")
    path = work_directory / "rows.csv"

    def import_transfer(name, reference, *options):
        path.write_text(f"from,to,amount,unique_reference\n1,2,500,{reference}\n")
        result = cluster.run_command("import", "transfers", path, "--name", name, *options)
        print(result.stdout, result.stderr)
        return result

    cluster.create_files(1)
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    path.write_text("id,ledger\n1,1\n2,1\n")
    cluster.run_checked("import", "accounts", path)
    import_transfer("monday", REFERENCE).check_returncode()
    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    result = import_transfer("tuesday", REFERENCE, "--control-sum", 500)
    if "write only its digits" in result.stderr and "earlier" not in result.stderr:
        result = import_transfer("tuesday", "4711", "--control-sum", 500)
    elif "--literal-references" in result.stderr:
        result = import_transfer("tuesday", REFERENCE, "--control-sum", 500, "--literal-references")
    if "Imported 1 rows" in result.stdout:
        raise ProductFault(f"the row with unique_reference {REFERENCE} is paid twice")


run_script(run_scenario)
