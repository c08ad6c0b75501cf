//! A session with the catalog, which is searched for among the nodes when it is first needed and after each timeout.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use vsrlog_catalog::{Answer, Catalog, CatalogError, GroupLookup, Query, Request};
use vsrlog_client_core::{CallError, Execution};
use vsrlog_executor::typed::EncodingError;
use vsrlog_format::route::{GroupRoute, check_group_name};
use vsrlog_transport::Certificate;

use crate::client::{Client, ClientError, ClientOptions, RouteFuture, RouteSource, TypedClient};
use crate::config::Config;

const MIN_CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const INITIALIZATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The calls of clients and nodes to the catalog.
pub struct CatalogSession {
    pub(super) config: Config,
    pub(super) options: ClientOptions,
    /// Those of the certificate, when this session was created.
    group_prefixes: Vec<String>,
    /// The last known route, which may have nodes that `config` lacks.
    route: Mutex<Option<GroupRoute>>,
    client: tokio::sync::Mutex<Option<TypedClient<Catalog>>>,
}

/// Returns the error for an answer that does not belong to its query.
pub fn reject_answer(answer: &Answer) -> ClientError {
    let message = format!("the catalog has given the unexpected answer {answer:?}");
    EncodingError { message, execution: Execution::NotExecuted }.into()
}

impl CatalogSession {
    /// Reads the certificate, and does not connect yet.
    pub fn new(config: &Config, options: ClientOptions) -> Result<Self, ClientError> {
        config.check_deployment()?;
        let mut certificates = Certificate::load_all(&config.client_certificate)
            .map_err(|error| ClientError::Certificate(Arc::new(error)))?;
        let group_prefixes = certificates.swap_remove(0).group_prefixes;
        Ok(Self {
            config: config.clone(),
            options,
            group_prefixes,
            route: Mutex::default(),
            client: None.into(),
        })
    }

    /// Makes the next search start with `route`.
    pub fn set_route(&self, route: GroupRoute) {
        *self.route.lock().unwrap_or_else(PoisonError::into_inner) = Some(route);
    }

    /// Returns a client with its own connections to the group of `route`.
    pub async fn connect_group(
        &self,
        route: &GroupRoute,
        connect_timeout: Duration,
    ) -> Result<Client, ClientError> {
        let options = ClientOptions { connect_timeout, ..self.options.clone() };
        Client::connect_with_options(self.config.to_group_config(route)?, options).await
    }

    pub(super) async fn get_client(&self) -> Result<TypedClient<Catalog>, ClientError> {
        let mut client = self.client.lock().await;
        if let Some(client) = &*client {
            return Ok(client.clone());
        }
        let mut routes = self.config.list_catalog_routes(|_| true);
        let known_route = self.route.lock().unwrap_or_else(PoisonError::into_inner).clone();
        routes.splice(..0, known_route);
        let timeout = self.options.connect_timeout;
        let route_timeout =
            (timeout / routes.len().max(1) as u32).max(MIN_CONNECT_TIMEOUT.min(timeout));
        let mut first_error = None;
        for route in &routes {
            match self.connect_group(route, route_timeout).await {
                Ok(session) => return Ok(client.insert(TypedClient::new(session)).clone()),
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        Err(first_error.unwrap_or(ClientError::Unreachable { timeout, addresses: Vec::new() }))
    }

    /// After a timeout, the catalog may have left every node that `client` knows.
    fn check_result<T>(
        &self,
        client: &Client,
        result: Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        if let Err(ClientError::Call(CallError::Timeout { .. })) = result
            && let Ok(mut current) = self.client.try_lock()
            && current
                .take_if(|current| Arc::ptr_eq(&current.get_client().owner, &client.owner))
                .is_some()
            && let Some(route) = self.config.list_catalog_routes(|_| true).first()
        {
            self.set_route(route.with_membership(&client.get_known_membership()));
        }
        result
    }

    /// Submits `request`. A refusal is [`ClientError::Catalog`].
    pub async fn submit_request(&self, request: &Request) -> Result<(), ClientError> {
        let client = self.get_client().await?;
        Ok(self.check_result(client.get_client(), client.submit(request).await)?.value?)
    }

    /// Answers `query` by a linearizable read. A refusal is [`ClientError::Catalog`].
    pub async fn read_answer(&self, query: &Query) -> Result<Answer, ClientError> {
        let deadline = Instant::now() + self.options.timeout;
        let query = &query.clone().limit_to_prefixes(self.group_prefixes.clone());
        loop {
            let client = self.get_client().await?;
            match self.check_result(client.get_client(), client.read(query).await)?.value {
                Answer::Refusal(CatalogError::Uninitialized) if Instant::now() < deadline => {
                    client.get_client().sleep_for(INITIALIZATION_POLL_INTERVAL).await;
                }
                Answer::Refusal(error) => return Err(error.into()),
                answer => return Ok(answer),
            }
        }
    }

    /// Revokes a key in the whole deployment.
    pub async fn revoke_key(
        &self,
        revocation: &vsrlog_format::access::Revocation,
    ) -> Result<(), ClientError> {
        let client = self.get_client().await?;
        self.check_result(
            client.get_client(),
            client.get_client().revoke_key(revocation).await.map(drop),
        )
    }

    /// Returns the revoked keys of the deployment, or none if there are `known_count`.
    pub async fn read_revoked_keys(
        &self,
        known_count: usize,
    ) -> Result<vsrlog_format::access::RevokedKeys, ClientError> {
        let client = self.get_client().await?;
        self.check_result(
            client.get_client(),
            client.get_client().read_revoked_keys(known_count).await,
        )
    }

    pub(super) async fn look_up_name(&self, name: &str) -> Result<GroupLookup, ClientError> {
        check_group_name(name).map_err(CatalogError::from)?;
        match self.read_answer(&Query::FindName(name.to_owned())).await? {
            Answer::Lookup(result) => Ok(result?),
            answer => Err(reject_answer(&answer)),
        }
    }

    pub(super) async fn find_open_route(&self, name: &str) -> Result<GroupRoute, ClientError> {
        match self.look_up_name(name).await? {
            GroupLookup::Placed(group) if group.is_open() => Ok(group.to_complete_route()),
            _ => Err(CatalogError::IncompleteGroup(name.to_owned()).into()),
        }
    }

    /// Ends the session, if there is one.
    pub async fn close(&self) {
        let client = self.client.lock().await.take();
        if let Some(client) = client {
            client.get_client().close().await;
        }
    }
}

impl RouteSource for Arc<CatalogSession> {
    fn find_route<'a>(&'a self, name: &'a str) -> RouteFuture<'a> {
        Box::pin(async move {
            match self.find_open_route(name).await {
                Err(ClientError::UnknownGroup { .. }) => Ok(None),
                result => result.map(Some),
            }
        })
    }
}
