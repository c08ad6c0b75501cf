//! The primary assigns ops to what `ingress::admission` yields, appends the entries and sends them.

use vsrlog_format::entry::{ENTRY_HEADER_SIZE, Entry, EntryContent, EntryRange, LogHead};
use vsrlog_format::message::Payload;
use vsrlog_format::types::{ReplicaId, ReplicaSet, Timestamp};

use crate::replica::Replica;
use crate::replica::context::create_context;
use crate::replica::ingress::admission::{Admission, AdmittedItem, compute_last_allowed_op};
use crate::replica::time::log_time::NextTimestamp;

/// The entries of the next `Prepare`.
struct Batch {
    entries: Vec<Entry>,
    bytes: usize,
    head: LogHead,
    timestamp: Timestamp,
    entry_points: ReplicaSet,
}

impl Replica {
    /// `admission` has been taken from this primary.
    pub(in crate::replica) fn advance_admission(&mut self, admission: &mut Admission) {
        let context = create_context!(self);
        admission.begin_step(
            &context,
            &mut self.actions,
            &self.state,
            self.request_rules,
            &self.validation_service,
        );
        self.append_digests(admission);
        let context = create_context!(self);
        if context.has_clock_quorum() {
            admission.repeat_data_check(&context, &mut self.actions);
            self.append_admitted_entries(admission);
        }
        let commit = self.consensus.get_commit();
        while let Some((entry_point, response)) =
            admission.pop_committed_response(&mut self.actions, commit)
        {
            self.send_response(entry_point, response);
        }
    }

    /// `Digest` entries are exempt from every limit, because checkpoints wait for them. They do not advance log time.
    fn append_digests(&mut self, admission: &mut Admission) {
        while !admission.is_reconfiguring()
            && let head = self.consensus.get_head()
            && let Some(digest) = self.state.poll_digest_entry(
                &create_context!(self),
                &mut self.actions,
                &mut admission.digest_schedule,
                admission.checkpoint_schedule.get_last_checkpoint_op(),
                head.op + 1,
            )
        {
            let epoch = self.consensus.get_membership().get_epoch();
            let view = self.consensus.get_view();
            let entry = Entry::new(&head, epoch, view, head.timestamp, digest.to_content());
            admission.record_appended(head.op + 1, entry.get_encoded_size());
            let entries = EntryRange::from(entry);
            self.consensus.append_own_entries(entries.clone(), &mut self.actions);
            self.send_prepare(&entries, ReplicaSet::default());
        }
    }

    fn append_admitted_entries(&mut self, admission: &mut Admission) {
        let context = create_context!(self);
        let recommended = self.recommendation.describe_entry_points(&context).replicas;
        let Some(mut round) = admission.begin_round(
            &context,
            &mut self.actions,
            &self.state,
            &mut self.log_time,
            recommended,
        ) else {
            return;
        };
        let head = self.consensus.get_head();
        let (timestamp, time_step) =
            match self.log_time.compute_timestamp(&context, &mut self.actions, head.timestamp) {
                NextTimestamp::Continuous(timestamp) => (timestamp, None),
                NextTimestamp::Step { time, mark_time } => {
                    (head.timestamp, Some((time, mark_time)))
                }
            };
        let (entries, entry_points) = Default::default();
        let mut batch = Batch { entries, bytes: 0, head, timestamp, entry_points };
        while let Some(content) =
            admission.poll_exempt_entry(&create_context!(self), &mut round, batch.head.op + 1)
        {
            self.push_entry(&mut batch, content, admission);
        }
        let context = create_context!(self);
        // Steps must not fill the log during an outage. No request is admitted beyond that op either.
        let can_step = batch.head.op < compute_last_allowed_op(&context, &self.state)
            && !admission.is_reconfiguring();
        let space = self.state.get_disk_space();
        // A step for each refused request, or for each round in which a deletion waits, would use up the reserve.
        if let Some((timestamp, mark_time)) = time_step
            && can_step
            && (space.find_space_refusal().is_none()
                || space.has_space() && self.log_time.is_time_reset_due(&context)
                || !space.is_log_full()
                    && !self.log_time.is_last_step(batch.head.op)
                    && admission.has_next_deletion(self.request_rules))
        {
            if let Some(mark_time) = mark_time
                && let Some(content) =
                    admission.poll_time_mark(&context, &self.state, &mut round, batch.head.op + 1)
            {
                batch.timestamp = mark_time;
                self.push_entry(&mut batch, content, admission);
            }
            let parent_time = batch.head.timestamp;
            batch.timestamp = timestamp;
            self.push_entry(&mut batch, EntryContent::new_time_step(parent_time), admission);
            self.log_time.record_time_step(
                &create_context!(self),
                &mut self.actions,
                batch.head.op,
            );
        }
        admission.begin_items(
            &create_context!(self),
            &self.state,
            &mut round,
            batch.head.timestamp,
        );
        while let Some(item) = admission.poll_item(
            &create_context!(self),
            &mut self.actions,
            &self.state,
            self.request_rules,
            &mut round,
            (batch.head.op + 1, batch.bytes),
        ) {
            match item {
                AdmittedItem::Accepted { content, waiter } => {
                    if let Some(content) = content {
                        self.push_entry(&mut batch, content, admission);
                    }
                    waiter.inspect(|&entry_point| batch.entry_points.insert(entry_point));
                }
                AdmittedItem::Held(entry_point, hold) => {
                    self.send_response(entry_point, Payload::ForwardedHold(hold));
                }
                AdmittedItem::Rejected(entry_point, rejection) => {
                    self.send_response(entry_point, Payload::ForwardedRejection(rejection));
                    batch.entry_points.insert(entry_point);
                }
            }
        }
        let has_appended = batch.head.op > head.op;
        admission.finish_round(
            &create_context!(self),
            &mut self.actions,
            &self.state,
            round,
            has_appended,
        );
        self.flush_batch(&mut batch, admission);
    }

    fn push_entry(&mut self, batch: &mut Batch, content: EntryContent, admission: &mut Admission) {
        let size = ENTRY_HEADER_SIZE + content.body.get_bytes().len();
        if batch.bytes + size > self.config.max_range_bytes {
            self.flush_batch(batch, admission);
        }
        let entry = Entry::new(
            &batch.head,
            self.consensus.get_membership().get_epoch(),
            self.consensus.get_view(),
            batch.timestamp,
            content,
        );
        batch.head = entry.get_header().to_head();
        batch.bytes += size;
        batch.entries.push(entry);
    }

    fn flush_batch(&mut self, batch: &mut Batch, admission: &mut Admission) {
        let entry_points = std::mem::take(&mut batch.entry_points);
        if batch.entries.is_empty() {
            // They have sent requests that the log holds already.
            self.acknowledgements.send_commit_of(
                &create_context!(self),
                &mut self.actions,
                batch.head.op,
                entry_points,
            );
        } else {
            admission.record_appended(batch.head.op, std::mem::take(&mut batch.bytes));
            let entries = EntryRange::new(std::mem::take(&mut batch.entries));
            let entries = entries.expect("each entry was created from its parent");
            let has_changed = batch.head.timestamp != self.consensus.get_head().timestamp;
            self.log_time.record_timestamp_used(&create_context!(self), has_changed);
            self.consensus.append_own_entries(entries.clone(), &mut self.actions);
            self.send_prepare(&entries, entry_points);
        }
    }

    fn send_response(&mut self, entry_point: ReplicaId, response: Payload) {
        if entry_point == self.id {
            self.handle_primary_response(response);
        } else {
            self.send_to_replica(entry_point, response);
        }
    }
}
