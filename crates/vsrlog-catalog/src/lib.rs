//! Decides which groups exist and where they run, without I/O.
//!
//! | Part | Runs | Job |
//! |---|---|---|
//! | [`Catalog`] | As the state machine of one group | Records nodes and groups, and refuses outdated changes. |
//! | [`Query::PlanChanges`] | As a query of that group | Proposes placements, moves and primaries. |
//! | [`Reconciler`] | On each node | Compares the node's records with its replicas, and returns actions. |
//! | [`plan_membership_step`] | On the node of a group's primary | Returns the next step of a move. |
//!
//! Only the first is replayed from a log, so the policy of the others can change between releases. Safety rests on
//! three rules:
//!
//! 1. **An initial directory is created at most once** for a group id and a node. [`GroupState::Forming`] names the
//!    boots that may create one, and a formation that fails is repeated with another id.
//! 2. **A group's membership is authoritative.** The catalog records a move as finished only after the group has.
//! 3. **A node deletes a directory only if the group has left it:** an operator has deleted the group, or an epoch that
//!    is at least the directory's lacks its replica. That holds even if the catalog was rolled back. The catalog does not
//!    place a group on a node that has not confirmed its tombstone.

mod catalog;
mod error;
mod load_meter;
mod membership_step;
mod placement;
mod planner;
mod queries;
mod rebuild;
mod reconciler;
mod records;
mod traffic;

pub use self::catalog::{Catalog, Request};
pub use self::error::{CatalogError, NodeShortage};
pub use self::load_meter::{LoadMeter, LoadReport, LoadReporter, OP_COST_BYTES};
pub use self::membership_step::{MembershipStep, plan_membership_step};
pub use self::placement::{derive_replica_id, select_catalog_nodes};
pub use self::queries::{Answer, Assignments, GroupLookup, NodeSummary, Query};
pub use self::reconciler::{Action, LocalState, Reconciler, StoredReplica, select_start_route};
pub use self::records::{
    CATALOG_NAME, FINAL_EPOCH, GroupRecord, GroupSpecification, GroupState, HEARTBEAT_INTERVAL,
    Move, NodeLocation, NodeRecord, NodeReport, NodeState, SILENCE_TIMEOUT,
};
