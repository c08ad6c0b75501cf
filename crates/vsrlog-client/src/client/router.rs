//! Opens the groups of a deployment by name.

use std::pin::Pin;
use std::sync::Arc;

use vsrlog_format::route::{GroupRoute, check_group_name};
use vsrlog_format::types::ClusterId;

use super::connector::ClientResources;
use super::{Client, ClientError, ClientOptions, Connector};
use crate::config::{Config, ConfigError};

/// The result of [`RouteSource::find_route`].
pub type RouteFuture<'a> =
    Pin<Box<dyn Future<Output = Result<Option<GroupRoute>, ClientError>> + Send + 'a>>;

/// Knows where the groups of a deployment run.
pub trait RouteSource: Send + Sync + 'static {
    /// Returns the route of the group that has `name` now, or `None` if there is none. A source that cannot tell
    /// returns an error.
    fn find_route<'a>(&'a self, name: &'a str) -> RouteFuture<'a>;
}

/// Finds one group again after it has moved.
pub(super) struct GroupLocator {
    pub(super) name: String,
    group_id: ClusterId,
    source: Arc<dyn RouteSource>,
}

impl GroupLocator {
    /// Returns `None` if the group is deleted. A later group with its name has none of its sessions.
    pub(super) async fn find_route(&self) -> Result<Option<GroupRoute>, ClientError> {
        let route = self.source.find_route(&self.name).await?;
        Ok(route.filter(|route| route.group_id == self.group_id))
    }
}

/// Creates clients of the groups of one deployment, which share its certificate and its sockets. Use a router and its
/// clones within one tokio runtime.
///
/// A client keeps its session when its group moves, so its requests still execute at most once and in order. It learns
/// of a move from the group itself, and asks the [`RouteSource`] only when the nodes that it knows do not answer.
#[derive(Clone)]
pub struct Router {
    config: Arc<Config>,
    resources: ClientResources,
    source: Arc<dyn RouteSource>,
}

impl Router {
    /// Reads the client certificate of the deployment `config`, and connects to nothing yet.
    pub fn new(
        config: &Config,
        options: ClientOptions,
        source: impl RouteSource,
    ) -> Result<Self, ClientError> {
        config.validate()?;
        let resources = ClientResources::load(config, options)?;
        Ok(Self { config: Arc::new(config.clone()), resources, source: Arc::new(source) })
    }

    /// Returns a client of the group that has `name` now, like [`Connector::connect`].
    pub async fn open_group(&self, name: &str) -> Result<Client, ClientError> {
        self.create_connector(name).await?.connect().await
    }

    /// Returns a connector that caches the route of the group that has `name` now. It stays with that group, even if
    /// the name is deleted and created again.
    pub async fn create_connector(&self, name: &str) -> Result<Connector, ClientError> {
        check_group_name(name).map_err(|error| ConfigError::InvalidValue(error.to_string()))?;
        let name = name.to_owned();
        let Some(route) = self.source.find_route(&name).await? else {
            return Err(ClientError::UnknownGroup { name });
        };
        let router = self.clone();
        let create_connector = move || router.create_route_connector(&route);
        // The lookup of a host name blocks.
        match tokio::runtime::Handle::try_current() {
            Ok(_) => Connector::create_off_thread(create_connector).await,
            Err(_) => create_connector(),
        }
    }

    /// Like [`Self::create_connector`], for the group that has had `route`. It may block on the lookup of a host name.
    pub fn create_route_connector(&self, route: &GroupRoute) -> Result<Connector, ClientError> {
        let (name, source) = (route.name.clone(), Arc::clone(&self.source));
        let locator = Arc::new(GroupLocator { name, group_id: route.group_id, source });
        let config = self.config.to_group_config(route)?;
        Connector::with_resources(&config, self.resources.clone(), Some(locator))
    }
}
