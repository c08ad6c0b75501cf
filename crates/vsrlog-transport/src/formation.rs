//! Requests to a replica that has not started yet, on its usual port and with the usual certificates.
//!
//! A connection carries one request, after a hello with [`ClusterId::UNASSIGNED`], and one response. A running
//! replica refuses that hello, and so tells the caller its cluster id, and whether that cluster has started.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use quinn::{ClientConfig, Connection, Endpoint, EndpointConfig, ServerConfig, TokioRuntime};
use quinn_proto::ConnectionIdGenerator;
use socket2::{Domain, Socket, Type};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;
use vsrlog_format::types::{ClusterId, ReplicaId};

use crate::certificates::{ANY_REPLICA_NAME, Credentials, Identity};
use crate::connection::{PeerCertificate, hello};
use crate::error::{ConnectionError, TransportError};
use crate::link::LinkOwner;
use crate::routing::{RoutedIdGenerator, allocate_client_route};
use crate::socket::select_dial_address;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A request can write and sync a data directory.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(25);
const MAX_MESSAGE_BYTES: usize = 64 << 10;

/// What a [`FormationListener`] reports.
pub enum FormationEvent {
    /// A peer without a cluster id has sent this request.
    Request(FormationRequest),
    /// A replica with this cluster id and a common wire version has dialed, and was refused.
    ReplicaDialed(ClusterId),
}

/// A request that a [`FormationListener`] has received.
pub struct FormationRequest {
    /// The authenticated sender.
    pub peer: Identity,
    /// The content.
    pub body: Vec<u8>,
    /// Takes the response.
    pub response_sender: oneshot::Sender<Vec<u8>>,
}

/// The result of [`send_formation_request`].
pub enum FormationResponse {
    /// The response of a [`FormationListener`].
    Body(Vec<u8>),
    /// The replica is running, and has not read the request.
    Running {
        /// Its cluster.
        cluster_id: ClusterId,
        /// Whether it has seen that cluster start a view.
        has_started_view: bool,
    },
}

/// The port of a replica that has not started yet.
///
/// The port is certain to be free only after the tokio runtime has been dropped.
pub struct FormationListener {
    endpoint: Endpoint,
    events: mpsc::Receiver<FormationEvent>,
}

impl FormationListener {
    /// Binds `address`. Peers with a cluster id get `refusal`. It must be called inside a tokio runtime.
    pub fn bind(
        address: SocketAddr,
        credentials: &Credentials,
        refusal: ConnectionError,
    ) -> Result<Self, TransportError> {
        let server_config = ServerConfig::with_crypto(credentials.acceptor_tls.clone());
        let endpoint = open_endpoint(address, Some(server_config))?;
        let (sender, events) = mpsc::channel(1);
        let (acceptor, owner) = (endpoint.clone(), Arc::new(create_owner(credentials)));
        tokio::spawn(async move {
            while let Some(incoming) = acceptor.accept().await {
                let (owner, sender, refusal) = (owner.clone(), sender.clone(), refusal.clone());
                tokio::spawn(async move {
                    let connection = timeout(HANDSHAKE_TIMEOUT, incoming).await.ok()?.ok()?;
                    timeout(REQUEST_TIMEOUT, serve_request(&connection, &owner, &sender, refusal))
                        .await
                        .ok()
                });
            }
        });
        Ok(Self { endpoint, events })
    }

    /// Waits for the next event. It is cancel safe.
    pub async fn receive_event(&mut self) -> Option<FormationEvent> {
        self.events.recv().await
    }

    /// Closes all connections, and waits briefly until the peers have been told.
    pub async fn close(self) {
        self.endpoint.close(0_u32.into(), &[]);
        let _ = timeout(HANDSHAKE_TIMEOUT / 8, self.endpoint.wait_idle()).await;
    }
}

async fn serve_request(
    connection: &Connection,
    owner: &LinkOwner,
    events: &mpsc::Sender<FormationEvent>,
    refusal: ConnectionError,
) -> Option<()> {
    let peer = PeerCertificate::parse(connection.peer_identity(), 0)?.identity;
    let (mut output, mut input) = connection.accept_bi().await.ok()?;
    let mut peer_hello = [0; hello::HELLO_SIZE];
    let (mut size, mut result) = (0, Ok(None));
    while let Ok(None) = result {
        size += input.read(&mut peer_hello[size..]).await.ok()??;
        result = hello::check_hello(&peer_hello[..size], owner);
    }
    if let Err(error) = result {
        let error = match (error, peer) {
            (ConnectionError::WrongCluster { actual, .. }, Identity::Replica(_)) => {
                events.send(FormationEvent::ReplicaDialed(actual)).await.ok()?;
                refusal
            }
            (ConnectionError::WrongCluster { .. }, _) => refusal,
            (error, _) => error,
        };
        let (code, reason) = hello::encode_close(&error, owner);
        connection.close(code, &reason);
        return None;
    }
    let body = input.read_to_end(MAX_MESSAGE_BYTES).await.ok()?;
    let (response_sender, response) = oneshot::channel();
    events
        .send(FormationEvent::Request(FormationRequest { peer, body, response_sender }))
        .await
        .ok()?;
    output.write_all(&response.await.ok()?).await.ok()?;
    output.finish().ok()?;
    connection.closed().await;
    Some(())
}

/// Sends `body` to `replica`, at the first of `addresses` at which it answers, and returns the response.
pub async fn send_formation_request(
    credentials: &Credentials,
    replica: ReplicaId,
    addresses: &[SocketAddr],
    body: &[u8],
) -> Result<FormationResponse, ConnectionError> {
    let owner = Arc::new(create_owner(credentials));
    let mut dials: JoinSet<_> =
        addresses.iter().map(|&address| dial_replica(owner.clone(), replica, address)).collect();
    let mut result = Err(ConnectionError::Protocol(format!("replica {replica} has no address")));
    while let Err(previous) = &result
        && let Some(Ok(next)) = dials.join_next().await
    {
        if next.is_ok() || !previous.is_permanent() {
            result = next;
        }
    }
    let connection = result?;
    let exchange = async {
        let (mut output, mut input) = connection.open_bi().await.ok()?;
        output.write_all(&[&hello::encode_hello(&owner), body].concat()).await.ok()?;
        output.finish().ok()?;
        input.read_to_end(MAX_MESSAGE_BYTES).await.ok()
    };
    let (response, address) =
        (timeout(REQUEST_TIMEOUT, exchange).await, connection.remote_address());
    if let Some(body) = response.map_err(|_| ConnectionError::NoResponse(address))? {
        return Ok(FormationResponse::Body(body));
    }
    let reason = connection.close_reason().ok_or(ConnectionError::Closed)?;
    let has_started_view = !hello::has_first_view_flag(&reason);
    match hello::decode_close(reason, address, &owner) {
        ConnectionError::WrongCluster { actual: cluster_id, .. } => {
            Ok(FormationResponse::Running { cluster_id, has_started_view })
        }
        error => Err(error),
    }
}

async fn dial_replica(
    owner: Arc<LinkOwner>,
    replica: ReplicaId,
    address: SocketAddr,
) -> Result<Connection, ConnectionError> {
    let mut config = ClientConfig::new(owner.credentials.dialer_tls.clone());
    let route = allocate_client_route();
    config.initial_dst_cid_provider(Arc::new(move || RoutedIdGenerator(route).generate_cid()));
    let mut transport = quinn::TransportConfig::default();
    transport.keep_alive_interval(Some(HANDSHAKE_TIMEOUT / 4));
    transport.max_idle_timeout((2 * HANDSHAKE_TIMEOUT).try_into().ok());
    // The default would repeat a lost first packet only after a second.
    transport.initial_rtt(Duration::from_millis(50));
    config.transport_config(Arc::new(transport));
    let connecting = open_endpoint(select_dial_address(&[Some(address)], false), None)
        .map_err(|error| ConnectionError::Protocol(error.to_string()))?
        .connect_with(config, address, ANY_REPLICA_NAME)
        .map_err(|error| ConnectionError::Protocol(error.to_string()))?;
    let connection = (timeout(HANDSHAKE_TIMEOUT, connecting).await)
        .map_err(|_| ConnectionError::NoResponse(address))?
        .map_err(|reason| hello::decode_close(reason, address, &owner))?;
    match PeerCertificate::parse(connection.peer_identity(), 0).map(|peer| peer.identity) {
        Some(actual) if actual == Identity::Replica(replica) => Ok(connection),
        Some(actual) => Err(ConnectionError::WrongReplica { address, expected: replica, actual }),
        None => Err(ConnectionError::RoleNotPermitted),
    }
}

fn create_owner(credentials: &Credentials) -> LinkOwner {
    let (cluster_id, credentials) = (ClusterId::UNASSIGNED, credentials.clone());
    LinkOwner {
        groups: None,
        group_name: None,
        cluster_id,
        process: None,
        awaits_first_view: Arc::default(),
        replica_keys: Arc::default(),
        credentials,
        uplink: Default::default(),
        sink: Box::new(|_, _| {}),
    }
}

fn open_endpoint(
    address: SocketAddr,
    server_config: Option<ServerConfig>,
) -> Result<Endpoint, TransportError> {
    let open = || {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() && address.ip().is_unspecified() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        let socket = UdpSocket::from(socket);
        Endpoint::new(EndpointConfig::default(), server_config, socket, Arc::new(TokioRuntime))
    };
    open().map_err(|source| match source.kind() {
        std::io::ErrorKind::AddrInUse => TransportError::AddressInUse(address),
        _ => TransportError::Socket { address, source },
    })
}
