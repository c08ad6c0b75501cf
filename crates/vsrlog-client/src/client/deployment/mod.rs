//! The client of a deployment, which manages and opens its groups by name.

mod session;

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use vsrlog_catalog::{
    Answer, CatalogError, GroupLookup, GroupRecord, GroupSpecification, NodeSummary, Query, Request,
};
use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::route::{GroupRoute, NodeId};
use vsrlog_format::types::ClusterId;

pub use self::session::{CatalogSession, reject_answer};
use super::{Client, ClientError, ClientOptions, Router};
use crate::config::Config;

const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(20);
const IMPORT_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The settings of a new group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupOptions {
    /// The number of its voters, each on another node. In two zones, an odd number above 1 is rounded up. Default: 3.
    pub replica_count: usize,
}

impl Default for GroupOptions {
    fn default() -> Self {
        Self { replica_count: 3 }
    }
}

/// Creates, opens, lists and deletes the groups of a deployment. Clones share one session with its catalog.
#[derive(Clone)]
pub struct DeploymentClient {
    session: Arc<CatalogSession>,
    router: Router,
}

impl Client {
    /// Connects to the cluster `config`, or to the group `group_name` of the deployment `config`. It may block on files.
    #[doc(hidden)]
    pub async fn connect_to_target(
        config: &Config,
        group_name: Option<&str>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        match group_name {
            Some(name) => DeploymentClient::new(config, options)?.open_group(name).await,
            None => Self::connect_with_options(config.clone(), options).await,
        }
    }
}

impl DeploymentClient {
    /// Connects to the catalog with the default options.
    pub async fn connect(config: &Config) -> Result<Self, ClientError> {
        let client = Self::new(config, ClientOptions::default())?;
        client.session.get_client().await.map(|_| client.clone())
    }

    /// Reads the certificate, and returns a client that connects at its first call. `options` also apply to the groups that it opens.
    pub fn new(config: &Config, options: ClientOptions) -> Result<Self, ClientError> {
        let session = Arc::new(CatalogSession::new(config, options.clone())?);
        Ok(Self { router: Router::new(config, options, Arc::clone(&session))?, session })
    }

    /// Creates the group `name` with the state machine `S`, and returns once it can be opened. It also succeeds if the
    /// group exists with the same state machine and `options`, so it may be repeated after any error.
    ///
    /// It fails with [`CatalogError::NoRoom`] if too few nodes can take a replica. If nodes that are not running might,
    /// it first waits for them until the timeout.
    pub async fn create_group<S: StateMachine>(
        &self,
        name: &str,
        options: GroupOptions,
    ) -> Result<(), ClientError> {
        self.create_named_group(name, S::get_name(), options).await
    }

    /// Like [`Self::create_group`], for a program that knows only the name of the state machine.
    pub async fn create_named_group(
        &self,
        name: &str,
        state_machine: &str,
        GroupOptions { replica_count }: GroupOptions,
    ) -> Result<(), ClientError> {
        let deadline = Instant::now() + self.session.options.timeout;
        let specification =
            GroupSpecification { state_machine: state_machine.into(), replica_count };
        let request = Request::CreateGroup { name: name.to_owned(), specification };
        self.session.submit_request(&request).await?;
        self.wait_for_creation(name, &request, deadline).await.map_err(|error| match error {
            ClientError::Catalog(
                CatalogError::NoRoom { .. } | CatalogError::ConflictingGroup { .. },
            ) => error,
            error => error.into_unknown_outcome(),
        })
    }

    async fn wait_for_creation(
        &self,
        name: &str,
        request: &Request,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let mut poll_interval = FIRST_POLL_INTERVAL;
        loop {
            let (name, is_overdue) = (name.to_owned(), Instant::now() >= deadline);
            match self.session.look_up_name(&name).await {
                // Another caller may have replaced the group with one of another kind.
                Ok(GroupLookup::Placed(group)) if group.is_open() => {
                    return match request {
                        Request::CreateGroup { specification, .. }
                            if *specification != group.to_specification() =>
                        {
                            let existing = group.to_specification();
                            Err(CatalogError::ConflictingGroup { name, existing }.into())
                        }
                        _ => Ok(()),
                    };
                }
                Ok(GroupLookup::Pending(Some(shortage)))
                    if is_overdue || shortage.silent_nodes.is_empty() =>
                {
                    match self
                        .session
                        .submit_request(&Request::WithdrawGroup { name: name.clone() })
                        .await
                    {
                        Ok(()) => return Err(CatalogError::NoRoom { name, shortage }.into()),
                        Err(ClientError::Catalog(CatalogError::Outdated)) => {}
                        Err(error) => return Err(error),
                    }
                }
                Ok(_) if is_overdue => return Err(CatalogError::IncompleteGroup(name).into()),
                Ok(_) => {}
                // A concurrent call has withdrawn or deleted it.
                Err(ClientError::UnknownGroup { .. }) => {
                    self.session.submit_request(request).await?
                }
                Err(error) => return Err(error),
            }
            self.session.get_client().await?.get_client().sleep_for(poll_interval).await;
            poll_interval = (poll_interval * 9 / 8).min(MAX_POLL_INTERVAL);
        }
    }

    /// Fails unless the group `name` could be imported on `node` now.
    #[doc(hidden)]
    pub async fn check_import(
        &self,
        name: &str,
        specification: &GroupSpecification,
        node: NodeId,
    ) -> Result<(), ClientError> {
        let (name, specification) = (name.to_owned(), specification.clone());
        match self.session.read_answer(&Query::CheckImport { name, specification, node }).await? {
            Answer::Acceptance => Ok(()),
            answer => Err(reject_answer(&answer)),
        }
    }

    /// Adds the group `name`, whose sole voter has its directory on `node`.
    #[doc(hidden)]
    pub async fn submit_import(
        &self,
        name: &str,
        specification: &GroupSpecification,
        group_id: ClusterId,
        node: NodeId,
    ) -> Result<(), ClientError> {
        let (name, specification) = (name.to_owned(), specification.clone());
        self.session
            .submit_request(&Request::ImportGroup { name, specification, group_id, node })
            .await
    }

    /// Waits until clients can open the group `name`. Fails unless that is `group_id`.
    #[doc(hidden)]
    pub async fn wait_until_open(
        &self,
        name: &str,
        group_id: ClusterId,
    ) -> Result<(), ClientError> {
        loop {
            match self.session.look_up_name(name).await? {
                GroupLookup::Placed(group) if group.route.group_id == group_id => {
                    // A group of one replica is open before any node has saved its record.
                    if group.is_open()
                        && (group.replica_count > 1 || self.probe_group(name).await.is_ok())
                    {
                        return Ok(());
                    }
                }
                _ => return Err(ClientError::UnknownGroup { name: name.to_owned() }),
            }
            self.get_catalog_client().await?.sleep_for(IMPORT_POLL_INTERVAL).await;
        }
    }

    /// Makes a linearizable read that every state machine answers.
    async fn probe_group(&self, name: &str) -> Result<(), ClientError> {
        let client = self.open_group(name).await?;
        let result = client.list_revocations().await;
        client.close().await;
        result.map(drop)
    }

    /// Returns a client of the group `name`, which follows its moves and works while the catalog is unavailable.
    pub async fn open_group(&self, name: &str) -> Result<Client, ClientError> {
        self.router.open_group(name).await
    }

    /// Returns the router behind [`Self::open_group`], which also creates connectors.
    pub fn get_router(&self) -> &Router {
        &self.router
    }

    /// Returns where the group `name` runs now, for [`Config::to_group_config`].
    pub async fn find_route(&self, name: &str) -> Result<GroupRoute, ClientError> {
        self.session.find_open_route(name).await
    }

    /// Returns a client of the catalog's own group, for its statuses. It needs one running replica, and no quorum.
    /// A key that it [revokes](Client::revoke_key) is revoked in every group.
    pub async fn get_catalog_client(&self) -> Result<Client, ClientError> {
        Ok(self.session.get_client().await?.get_client().clone())
    }

    /// Permanently deletes the group `name`. It needs an operator's certificate. The name is free at once, and each node
    /// stops its replica and deletes the data when it next reads the catalog. The call returns once a node has saved the
    /// deletion, so that a rebuilt catalog has it too.
    pub async fn delete_group(&self, name: &str) -> Result<(), ClientError> {
        let deadline = Instant::now() + self.session.options.timeout;
        self.session.submit_request(&Request::DeleteGroup { name: name.to_owned() }).await?;
        self.wait_for_saved_deletion(name, deadline)
            .await
            .map_err(ClientError::into_unknown_outcome)
    }

    async fn wait_for_saved_deletion(
        &self,
        name: &str,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let query = Query::ListUnsavedDeletions(name.to_owned());
        loop {
            match self.session.read_answer(&query).await? {
                Answer::Groups(groups) if groups.is_empty() => return Ok(()),
                Answer::Groups(_) if Instant::now() >= deadline => {
                    return Err(CatalogError::UnsavedDeletion(name.to_owned()).into());
                }
                Answer::Groups(_) => {
                    self.get_catalog_client().await?.sleep_for(FIRST_POLL_INTERVAL).await
                }
                answer => return Err(reject_answer(&answer)),
            }
        }
    }

    /// Returns the placed groups whose names start with `prefix`, in the order of their names. Groups that are created or
    /// deleted during the call may be missing.
    pub async fn list_groups(&self, prefix: &str) -> Result<Vec<GroupRecord>, ClientError> {
        let mut groups = Vec::<GroupRecord>::new();
        loop {
            let after_name = groups.last().map_or(String::new(), |group| group.route.name.clone());
            let query = Query::ListGroups { prefix: prefix.to_owned(), after_name };
            match self.session.read_answer(&query).await? {
                Answer::Groups(page) if page.is_empty() => return Ok(groups),
                Answer::Groups(page) => groups.extend(page),
                answer => return Err(reject_answer(&answer)),
            }
        }
    }

    /// Returns every node that the deployment has or has had.
    pub async fn list_nodes(&self) -> Result<Vec<NodeSummary>, ClientError> {
        match self.session.read_answer(&Query::ListNodes).await? {
            Answer::Nodes(nodes) => Ok(nodes),
            answer => Err(reject_answer(&answer)),
        }
    }

    /// Starts to move all replicas off `node`, which is then removed permanently. It needs an operator's certificate, and
    /// does not wait. [`Self::list_nodes`] shows the progress.
    pub async fn drain_node(&self, node: NodeId) -> Result<(), ClientError> {
        self.session.submit_request(&Request::SetDraining { node, is_draining: true }).await
    }

    /// Lets a draining `node` stay. It needs an operator's certificate.
    pub async fn cancel_drain(&self, node: NodeId) -> Result<(), ClientError> {
        self.session.submit_request(&Request::SetDraining { node, is_draining: false }).await
    }

    /// Ends the session with the catalog. The clients of groups stay open.
    pub async fn close(&self) {
        self.session.close().await;
    }
}

impl fmt::Debug for DeploymentClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("DeploymentClient").field(&self.session.config.cluster_id).finish()
    }
}
