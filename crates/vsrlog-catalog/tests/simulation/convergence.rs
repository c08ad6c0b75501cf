//! The state that a deployment must reach once the faults have ended.

use std::time::Duration;

use vsrlog_catalog::{Answer, GroupState, NodeState, NodeSummary, Query};
use vsrlog_format::route::NodeId;

use crate::model::get_node;
use crate::world::World;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(600);

impl World {
    pub(crate) fn list_nodes(&self) -> Vec<NodeSummary> {
        match self.catalog.execute_query(Query::ListNodes) {
            Answer::Nodes(nodes) => nodes,
            answer => panic!("unexpected {answer:?}"),
        }
    }

    /// Returns the first difference from a deployment in which nothing is left to do.
    pub(crate) fn find_difference(&self) -> Option<String> {
        for (name, group_id) in &self.expected_groups {
            let Some(group_id) = *group_id else { return Some(format!("{name:?} is not open")) };
            let Some(record) = self.find_record(group_id) else {
                return Some(format!("{name:?} has no record"));
            };
            let group = &self.groups[&group_id];
            let members = group.membership.get_members();
            let is_settled = record.state == GroupState::Active
                && record.is_open()
                && members.len() == record.route.members.len()
                && group.primary == Some(record.preferred_primary)
                && members.iter().all(|member| {
                    record.has_member(get_node(member))
                        && group.membership.is_voter(member.id)
                        && self.is_current(group_id, member)
                });
            if !is_settled {
                return Some(format!("{record:?} is not settled: {group:?}"));
            }
        }
        let summaries = self.list_nodes();
        for (id, node) in (0..).map(NodeId).zip(&self.nodes) {
            let Some(summary) = summaries.iter().find(|summary| summary.id == id) else {
                match node.process {
                    Some(_) => return Some(format!("node {id} is unknown")),
                    None => continue,
                }
            };
            let is_settled = match summary.record.state {
                NodeState::Active if node.process.is_some() => {
                    summary.is_running
                        && node.directories.len() == summary.replica_count
                        && self
                            .groups
                            .keys()
                            .filter_map(|&group_id| self.find_record(group_id))
                            .all(|record| !record.tombstones.contains_key(&id))
                }
                NodeState::Active | NodeState::Removed => true,
                NodeState::Draining => false,
            };
            if !is_settled {
                return Some(format!("{summary:?} has the directories {:?}", node.directories));
            }
        }
        self.plan_changes(0).first().map(|request| format!("{request:?} is planned"))
    }

    pub(crate) fn run_until_converged(&mut self) {
        self.fault_rate = 0.0;
        let deadline = self.time + CONVERGENCE_TIMEOUT;
        while let Some(difference) = self.find_difference() {
            assert!(self.time < deadline, "no convergence: {difference}");
            self.run_for(Duration::from_secs(2));
        }
    }
}
