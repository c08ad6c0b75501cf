"""Each error has its class, and says whether the request may have executed."""

import math
import pickle

import pytest
from clusters import wait_until

from vsrlog import (
    CallTimeoutError,
    Client,
    ClosedError,
    ConfigError,
    ConnectError,
    Execution,
    LogClient,
    QueueFullError,
)


def test_connecting_names_the_cause(create_cluster, log_cluster, tmp_path):
    with pytest.raises(ConfigError, match=r"missing\.toml") as error:
        LogClient.connect(tmp_path / "missing.toml")
    assert error.value.execution is Execution.NOT_EXECUTED

    stopped = create_cluster("vsrlog")
    with pytest.raises(ConnectError, match="no replica accepted a connection"):
        stopped.connect_client(LogClient, connect_timeout=0.05)

    def get_line(cluster, key):
        return next(line for line in cluster.config_path.read_text().splitlines() if key in line)

    addresses = [get_line(cluster, "address") for cluster in (stopped, log_cluster)]
    stopped.config_path.write_text(stopped.config_path.read_text().replace(*addresses))
    with pytest.raises(ConnectionError, match="cannot connect to replica 0"):
        stopped.connect_client(LogClient)


@pytest.mark.parametrize("timeout", [0, -1, math.nan, math.inf])
def test_invalid_timeout_is_refused(timeout):
    with pytest.raises(ValueError, match="timeout is"):
        LogClient.connect("cluster.toml", timeout=timeout)


def test_timeout_says_whether_the_request_was_sent(log_cluster, log):
    start = log.append(b"registers the session")
    with log_cluster.connect_client(LogClient) as unregistered:
        log_cluster.pause_replicas()
        with pytest.raises(TimeoutError) as unsent:
            unregistered.with_timeout(0.05).append(b"unsent")
        with pytest.raises(CallTimeoutError) as sent:
            log.with_timeout(0.05).append(b"sent")
        log_cluster.resume_replicas()
        unregistered.append(b"other")
    log.append(b"other")

    assert not unsent.value.may_have_executed
    records = iter(log.subscribe(start.op + 1))
    bodies = [next(records).body for _ in range(2 + sent.value.may_have_executed)]
    assert sorted(bodies) == [b"other", b"other", b"sent"][: len(bodies)]

    copy = pickle.loads(pickle.dumps(unsent.value))
    assert (type(copy), copy.execution) == (CallTimeoutError, Execution.NOT_EXECUTED)


def test_close_fails_incomplete_and_later_calls(log_cluster, log):
    log_cluster.pause_replicas()
    call = log.nonblocking.append(b"incomplete")
    log.close()
    for _ in range(2):
        with pytest.raises(ClosedError):
            call.wait()
    with pytest.raises(ClosedError) as error:
        log.with_timeout(1).append(b"later")
    assert error.value.execution is Execution.NOT_EXECUTED
    with pytest.raises(ClosedError):
        next(log.subscribe(1))


def test_full_queue_is_refused_unless_the_producer_waits(log_cluster):
    record = bytes(500_000)
    with log_cluster.connect_client(LogClient, max_pending_bytes=4 << 20) as log:
        log_cluster.pause_replicas()
        calls = [log.nonblocking.append(record) for _ in range(20)]
        log_cluster.resume_replicas()
        refusal_count = 0
        for call in calls:
            try:
                call.wait()
            except QueueFullError as error:
                assert not error.may_have_executed
                refusal_count += 1
        assert 0 < refusal_count < 20

        calls.clear()
        for _ in range(40):
            log.wait_for_capacity()
            calls.append(log.nonblocking.append(record))
        assert len({call.wait() for call in calls}) == 40


def test_call_that_is_never_awaited_gives_a_warning(log):
    with pytest.warns(RuntimeWarning, match="never awaited"):
        log.nonblocking.append(b"record")


def test_call_keeps_its_session_open(log_cluster):
    call = log_cluster.connect_client(LogClient).nonblocking.append(b"record")
    op = call.wait().op
    with log_cluster.connect_client(Client) as client:
        wait_until("the session ends", lambda: client.get_status(0)["commit"] > op)
