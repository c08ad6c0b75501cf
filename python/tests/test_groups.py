import subprocess

import pytest
from clusters import TIMEOUT, run_deployment

from vsrlog import LogClient
from vsrlog.errors import ConfigError, ConnectError
from vsrlog.ledger import Account, LedgerClient

OPTIONS = {"timeout": TIMEOUT, "connect_timeout": TIMEOUT}


def test_each_name_is_a_ledger_of_its_own(executables, tmp_path):
    with run_deployment(executables["fernhollow"], tmp_path, ["eur", "usd"]) as path:
        for name, account_id in [("eur", 1), ("usd", 2)]:
            with LedgerClient.connect(path, group=name, **OPTIONS) as ledger:
                assert not ledger.create_accounts([Account(account_id, ledger=1)]).failures
                assert ledger.get_summary().account_count == 1
        with pytest.raises(ConnectError, match='"gbp" does not exist'):
            LedgerClient.connect(path, group="gbp", **OPTIONS)
        with pytest.raises(ConfigError, match="is invalid"):
            LedgerClient.connect(path, group="", **OPTIONS)
        with pytest.raises(ConfigError, match="deployment"):
            LedgerClient.connect(path, **OPTIONS)


def test_limited_certificate_opens_only_its_prefix(executables, tmp_path):
    executable = executables["vsrlog"]
    with run_deployment(executable, tmp_path, ["acme/orders", "other/orders"]) as path:
        arguments = [f"--config={path}", "--client=acme", "--group-prefix=acme/"]
        subprocess.run([executable, "certificate", "issue", *arguments], check=True)
        limited_path = tmp_path / "acme.toml"
        limited_path.write_text(path.read_text().replace("/client.", "/client-acme."))
        with LogClient.connect(limited_path, group="acme/orders", **OPTIONS) as log:
            assert log.append(b"record") == log.find_last_position()
        with pytest.raises(ConnectError, match="none of them matches"):
            LogClient.connect(limited_path, group="other/orders", **OPTIONS)
