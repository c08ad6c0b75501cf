//! A replica's or a node's HTTP endpoint: `/metrics`, `/health` and `/ready`.
//!
//! By default it has the TCP port with the number of the replica's UDP port, so replicas that can share
//! a machine have distinct endpoints without further configuration. It is not authenticated, and
//! therefore listens on loopback.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use anyhow::Context;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use vsrlog::node::DeploymentNode;
use vsrlog::{Replica, ReplicaConfig};

use super::metrics::{METRICS_CONTENT_TYPE, format_metrics};

/// A further connection ends the oldest, so that idle ones cannot make a health check wait.
const MAX_CONNECTION_COUNT: usize = 64;
/// The lifetime of a connection, which serves one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args, Default)]
pub(super) struct EndpointArguments {
    /// The TCP address of /metrics, /health and /ready [default: the replica's port, on loopback].
    #[arg(long, value_name = "HOST:PORT")]
    http_address: Option<String>,
    /// Serve no HTTP endpoint.
    #[arg(long, conflicts_with = "http_address")]
    no_http: bool,
}

pub(super) struct Endpoint {
    state: Arc<State>,
    /// The address that is served, or why the default one cannot be bound.
    address: Option<anyhow::Result<SocketAddr>>,
}

/// What the process runs.
pub(super) enum Server {
    Replica(Arc<Replica>),
    Node(Arc<DeploymentNode>),
}

#[derive(Default)]
struct State {
    /// Why `server` is empty.
    wait_reason: Mutex<&'static str>,
    server: OnceLock<Server>,
}

impl Endpoint {
    /// Fails if an explicit address cannot be bound. The default address never prevents a start.
    pub(super) async fn start_server(
        arguments: &EndpointArguments,
        config: Option<&ReplicaConfig>,
    ) -> anyhow::Result<Self> {
        let state = Arc::<State>::default();
        let serve_address = async |address: String| {
            let listener = (TcpListener::bind(&address).await)
                .with_context(|| format!("cannot serve HTTP on TCP address {address}"))?;
            let address = listener.local_addr()?;
            tokio::spawn(accept_connections(listener, Arc::clone(&state)));
            anyhow::Ok(address)
        };
        let address = match (arguments.http_address.clone(), config) {
            (Some(address), _) => Some(Ok(serve_address(address).await?)),
            (None, Some(replica)) if !arguments.no_http => {
                let udp_address = replica.listen_address.as_ref().unwrap_or(&replica.address);
                Some(serve_address(derive_default_address(udp_address)).await)
            }
            _ => None,
        };
        Ok(Self { state, address })
    }

    pub(super) fn set_wait_reason(&self, reason: &'static str) {
        *self.state.wait_reason.lock().unwrap_or_else(PoisonError::into_inner) = reason;
    }

    /// The address is logged only here, because a port that is in use is usually explained by the error
    /// of a replica that does not start.
    pub(super) fn attach_server(self, server: Server) {
        let _ = self.state.server.set(server);
        match self.address {
            Some(Ok(address)) => {
                tracing::info!("serving /metrics, /health and /ready at http://{address}");
            }
            Some(Err(error)) => tracing::warn!("{error:#}; pass --http-address or --no-http"),
            None => {}
        }
    }
}

/// Keeps a loopback host, because several replicas may have the same port on different ones.
fn derive_default_address(udp_address: &str) -> String {
    if udp_address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback()) {
        return udp_address.to_owned();
    }
    format!("{}:{}", Ipv4Addr::LOCALHOST, udp_address.rsplit(':').next().unwrap_or_default())
}

async fn accept_connections(listener: TcpListener, state: Arc<State>) {
    let mut tasks = VecDeque::<JoinHandle<()>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let state = Arc::clone(&state);
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == MAX_CONNECTION_COUNT {
            tasks.pop_front().inspect(JoinHandle::abort);
        }
        tasks.push_back(tokio::spawn(async move {
            let service = service_fn(|request| {
                std::future::ready(Ok::<_, Infallible>(state.answer_request(&request)))
            });
            let connection = http1::Builder::new()
                .keep_alive(false)
                .serve_connection(TokioIo::new(stream), service);
            let _ = timeout(CONNECTION_TIMEOUT, connection).await;
        }));
        // A request that has arrived is answered before a burst of connections can end its own.
        tokio::task::yield_now().await;
    }
}

impl State {
    fn check_readiness(&self) -> Result<(), String> {
        let wait_reason = *self.wait_reason.lock().unwrap_or_else(PoisonError::into_inner);
        match self.server.get().ok_or(wait_reason)? {
            Server::Replica(replica) => {
                replica.get_status().wait_reason.map_or(Ok(()), |reason| Err(reason.to_string()))
            }
            Server::Node(node) => node.get_status().check_readiness(),
        }
    }

    fn answer_request<B>(&self, request: &Request<B>) -> Response<String> {
        let mut content_type = "text/plain; charset=utf-8";
        let (status_code, body) = match request.uri().path() {
            _ if !matches!(*request.method(), Method::GET | Method::HEAD) => {
                (StatusCode::METHOD_NOT_ALLOWED, "expected GET or HEAD\n".to_owned())
            }
            // A replica that fails ends its process.
            "/health" => (StatusCode::OK, "running\n".to_owned()),
            "/ready" => match self.check_readiness() {
                Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
                Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
            },
            "/metrics" => match format_metrics(self.server.get()) {
                Ok(text) => {
                    content_type = METRICS_CONTENT_TYPE;
                    (StatusCode::OK, text)
                }
                Err(_) => (
                    StatusCode::INTERNAL_SERVER_ERROR,
                    "a metric of the application failed\n".to_owned(),
                ),
            },
            _ => (StatusCode::NOT_FOUND, "expected /metrics, /health or /ready\n".to_owned()),
        };
        let builder = Response::builder().status(status_code).header(CONTENT_TYPE, content_type);
        builder.body(body).expect("the header is valid")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_address_is_on_loopback_and_has_the_udp_port() {
        for (udp_address, expected) in [
            ("127.1.2.3:7400", "127.1.2.3:7400"),
            ("[::1]:7401", "[::1]:7401"),
            ("0.0.0.0:7402", "127.0.0.1:7402"),
            ("[2001:db8::3]:7403", "127.0.0.1:7403"),
            ("a.example.com:7404", "127.0.0.1:7404"),
        ] {
            assert_eq!(derive_default_address(udp_address), expected);
        }
    }
}
