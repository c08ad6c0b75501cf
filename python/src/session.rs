//! One session with a cluster, and the calls that work with any state machine.

use std::path::PathBuf;
use std::time::Duration;

use fernhollow::LedgerClient;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use vsrlog::{
    Bytes, Client, ClientError, ClientOptions, Config, LogClient, OpNumber, ReplicaId, Reply,
};

use crate::operation::{Operation, start_operation};
use crate::process::ProcessLocal;

/// The views of one session. The Python class decides which one it uses.
pub(crate) struct Clients {
    pub(crate) client: Client,
    pub(crate) log: LogClient,
    pub(crate) ledger: LedgerClient,
}

#[pyclass(frozen, module = "vsrlog._native")]
pub(crate) struct Session(ProcessLocal<Clients>);

impl Session {
    fn new(client: Client) -> Self {
        let (log, ledger) = (LogClient::new(client.clone()), LedgerClient::new(client.clone()));
        Self(ProcessLocal::new(Clients { client, log, ledger }))
    }

    pub(crate) fn get_clients(&self) -> PyResult<&Clients> {
        self.0.get_value()
    }
}

/// Converts the argument `name` to a duration that can be added to any instant.
pub(crate) fn convert_seconds(name: &str, seconds: f64) -> PyResult<Duration> {
    const MAX_SECONDS: f64 = 1e9;
    if seconds > 0.0 && seconds <= MAX_SECONDS {
        return Ok(Duration::from_secs_f64(seconds));
    }
    let message =
        format!("{name} is {seconds}, expected above 0 and at most {MAX_SECONDS} seconds");
    Err(PyValueError::new_err(message))
}

#[pyfunction]
pub(crate) fn connect_session(
    config_path: PathBuf,
    timeout: f64,
    connect_timeout: f64,
    max_pending_bytes: Option<usize>,
    operator: bool,
    group: Option<String>,
) -> PyResult<Operation> {
    let mut options = ClientOptions {
        timeout: convert_seconds("timeout", timeout)?,
        connect_timeout: convert_seconds("connect_timeout", connect_timeout)?,
        ..ClientOptions::default()
    };
    options.limits.max_pending_bytes =
        max_pending_bytes.unwrap_or(options.limits.max_pending_bytes);
    let (sender, receiver) = tokio::sync::oneshot::channel();
    // Reading files and resolving names must not block an event loop.
    std::thread::Builder::new().name("vsr-connect".to_owned()).spawn(move || {
        let connect = async {
            let config = Config::load(config_path)?;
            let config = if operator { config.to_operator_config() } else { config };
            Client::connect_to_target(&config, group.as_deref(), options).await
        };
        let _ = sender.send(vsrlog::Wait::wait(connect));
    })?;
    let future = async { receiver.await.expect("the connecting thread does not panic") };
    Ok(Operation::new(future, |client, _| Session::new(client)))
}

fn convert_reply(reply: Reply, py: Python<'_>) -> (u64, Py<PyBytes>) {
    (reply.op.0, PyBytes::new(py, &reply.body).unbind())
}

/// Returns an operation without a result or an error.
fn wrap_infallible(future: impl Future<Output = ()> + Send + 'static) -> Operation {
    let future = async {
        future.await;
        Ok::<_, ClientError>(())
    };
    Operation::new(future, |(), py| py.None())
}

#[pymethods]
impl Session {
    fn with_timeout(&self, timeout: f64) -> PyResult<Self> {
        let timeout = convert_seconds("timeout", timeout)?;
        let Clients { client, log, ledger } = self.get_clients()?;
        let (client, log) = (client.with_timeout(timeout), log.with_timeout(timeout));
        let ledger = ledger.with_timeout(timeout);
        Ok(Self(ProcessLocal::new(Clients { client, log, ledger })))
    }

    fn submit_request(&self, py: Python<'_>, request: &[u8]) -> PyResult<Operation> {
        let client = &self.get_clients()?.client;
        Ok(start_operation(py, request.len(), || {
            Operation::new(client.submit(Bytes::copy_from_slice(request)), convert_reply)
        }))
    }

    fn read_state(
        &self,
        query: &[u8],
        replica: Option<u8>,
        min_op: Option<u64>,
    ) -> PyResult<Operation> {
        let (client, query) = (&self.get_clients()?.client, Bytes::copy_from_slice(query));
        Ok(match (replica.map(ReplicaId), min_op.map(OpNumber)) {
            (replica, Some(op)) => {
                Operation::new(client.read_at(replica, op, query), convert_reply)
            }
            (Some(replica), None) => {
                Operation::new(client.read_from(replica, query), convert_reply)
            }
            (None, None) => Operation::new(client.read(query), convert_reply),
        })
    }

    /// The result is JSON.
    fn get_status(&self, replica: u8) -> PyResult<Operation> {
        let future = self.get_clients()?.client.get_status(ReplicaId(replica));
        Ok(Operation::new(future, |status, _| serde_json::json!(status).to_string()))
    }

    fn wait_for_capacity(&self) -> PyResult<Operation> {
        let client = self.get_clients()?.client.clone();
        Ok(wrap_infallible(async move { client.wait_for_capacity().await }))
    }

    fn close_session(&self) -> PyResult<Operation> {
        let client = self.get_clients()?.client.clone();
        Ok(wrap_infallible(async move { client.close().await }))
    }
}
