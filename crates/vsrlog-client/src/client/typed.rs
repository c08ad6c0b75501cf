//! The client of a state machine with a [`TypedInterface`]: a [`Client`] that encodes inputs and decodes outputs.

use std::fmt;
use std::marker::PhantomData;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use vsrlog_client_core::Reply;
use vsrlog_executor::typed::{TypedInterface, decode_output, encode_input};
use vsrlog_format::types::{OpNumber, ReplicaId};

use super::{Client, ClientError, Position, Watch};
use crate::config::Config;

/// The result of a successful call of a [`TypedClient`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TypedReply<T> {
    /// For a request, its op. For a read, the last op that was applied before it.
    pub op: OpNumber,
    /// What the state machine returned.
    pub value: T,
}

type CallResult<T> = Result<TypedReply<T>, ClientError>;

/// A session with a cluster that runs `S`. Each method has the guarantees of the [`Client`] method
/// with the same name, and starts its call at once. Clones share the session.
pub struct TypedClient<S> {
    client: Client,
    _state_machine: PhantomData<fn() -> S>,
}

impl<S: TypedInterface> TypedClient<S> {
    /// Connects with the default options.
    pub async fn connect(config: &Config) -> Result<Self, ClientError> {
        Client::connect(config).await.map(Self::new)
    }

    /// Uses the session of `client`.
    pub fn new(client: Client) -> Self {
        Self { client: client.with_state_machine(S::get_name()), _state_machine: PhantomData }
    }

    /// Returns the underlying client, which subscribes, reports status and closes the session.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Returns a clone whose calls fail after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self::new(self.client.with_timeout(timeout))
    }

    /// Waits until the client has room for another call. See [`Client::wait_for_capacity`].
    pub async fn wait_for_capacity(&self) {
        self.client.wait_for_capacity().await;
    }

    /// Submits a request. Requests execute at most once, in the order of the calls.
    pub fn submit(
        &self,
        request: &S::Request,
    ) -> impl Future<Output = CallResult<S::Reply>> + Send + use<S> {
        receive_output(start_call(request, |request| self.client.submit(request)))
    }

    /// Reads a state that includes every request that completed before this call.
    pub fn read(
        &self,
        query: &S::Query,
    ) -> impl Future<Output = CallResult<S::Answer>> + Send + use<S> {
        receive_output(start_call(query, |query| self.client.read(query)))
    }

    /// Like [`TypedClient::read`], with the same guarantee, but only `replica` answers.
    pub fn read_from(
        &self,
        replica: ReplicaId,
        query: &S::Query,
    ) -> impl Future<Output = CallResult<S::Answer>> + Send + use<S> {
        receive_output(start_call(query, |query| self.client.read_from(replica, query)))
    }

    /// Returns the events at or after `from` whose keys start with `prefix`.
    pub fn watch_events(&self, prefix: impl AsRef<[u8]>, from: impl Into<Position>) -> Watch {
        self.client.watch_events(prefix, from)
    }

    /// Reads the state of any one replica, which may be old. It needs no quorum.
    pub fn read_stale(
        &self,
        query: &S::Query,
    ) -> impl Future<Output = CallResult<S::Answer>> + Send + use<S> {
        self.read_at(None, OpNumber(0), query)
    }

    /// Reads the state of `replica`, or of any replica for `None`, once it includes `min_op`.
    pub fn read_at(
        &self,
        replica: Option<ReplicaId>,
        min_op: OpNumber,
        query: &S::Query,
    ) -> impl Future<Output = CallResult<S::Answer>> + Send + use<S> {
        receive_output(start_call(query, |query| self.client.read_at(replica, min_op, query)))
    }
}

fn start_call<C>(
    input: &(impl PartialEq + Serialize + DeserializeOwned),
    start: impl FnOnce(Vec<u8>) -> C,
) -> Result<C, ClientError> {
    Ok(start(encode_input(input)?))
}

async fn receive_output<T: Serialize + DeserializeOwned>(
    call: Result<impl Future<Output = Result<Reply, ClientError>>, ClientError>,
) -> CallResult<T> {
    let Reply { op, body, .. } = call?.await.map_err(ClientError::into_refusable_request_error)?;
    Ok(TypedReply { op, value: decode_output(&body)? })
}

impl<S> Clone for TypedClient<S> {
    fn clone(&self) -> Self {
        Self { client: self.client.clone(), _state_machine: PhantomData }
    }
}

impl<S> fmt::Debug for TypedClient<S> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("TypedClient").field(&self.client).finish()
    }
}
