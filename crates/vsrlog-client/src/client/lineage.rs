//! What a client knows of the *lineage* of its cluster: the committed ops, and their [timelines](vsrlog_format::timeline).
//!
//! Every reply names the timeline of its op. The client keeps the last list of timelines that it has read, and reads
//! another only if a reply contradicts it, which normally happens once after each view change.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll, ready};

use vsrlog_client_core::{CallError, Execution, Reply};
use vsrlog_executor::typed::EncodingError;
use vsrlog_format::timeline::{TimelineId, Timelines};
use vsrlog_format::types::{OpNumber, ReplicaId};

use super::poller::{PollTarget, Poller, TimeLimit};
use super::{Client, ClientError, Position};

/// The timelines of the state that has given a reply.
#[derive(Clone, Default)]
pub(crate) struct Lineage {
    /// `None` if the replica has not named its timeline.
    timelines: Option<Arc<Timelines>>,
    last_op: OpNumber,
    /// Whether the read was linearizable, so that the lineage has every position from before that read.
    is_complete: bool,
}

impl Lineage {
    fn new(timelines: Arc<Timelines>, reply: &Reply) -> Option<Self> {
        (timelines.get_timeline(reply.op) == reply.timeline).then_some(Self {
            timelines: Some(timelines),
            last_op: reply.op,
            is_complete: false,
        })
    }

    /// Declares that the reply is that of a linearizable read.
    pub(crate) fn into_complete(self) -> Self {
        Self { is_complete: true, ..self }
    }

    /// Returns the timeline of the ops before `position`, unless the lineage ends before those.
    fn find_timeline(&self, position: Position) -> Option<TimelineId> {
        let op = position.get_preceding_op();
        (op <= self.last_op)
            .then(|| self.timelines.as_ref().map_or(TimelineId::NONE, |it| it.get_timeline(op)))
    }

    /// Returns whether `position` is certain to be of another lineage.
    pub(crate) fn is_lost(&self, position: Position) -> bool {
        match self.find_timeline(position) {
            Some(timeline) => !timeline.matches(position.timeline),
            None => self.is_complete && !position.timeline.is_none(),
        }
    }

    pub(crate) fn check_position(&self, position: Position) -> Result<(), ClientError> {
        if self.is_lost(position) { Err(ClientError::RolledBack { position }) } else { Ok(()) }
    }

    /// Gives `position` the timeline of this lineage, if it has none.
    pub(crate) fn identify_position(&self, position: Position) -> Position {
        let timeline = self.find_timeline(position).filter(|_| position.timeline.is_none());
        Position { timeline: timeline.unwrap_or(position.timeline), ..position }
    }
}

/// The timelines that a client has read last.
#[derive(Default)]
pub(super) struct TimelineCache(Mutex<Arc<Timelines>>);

/// A query for the timelines that the cache lacks.
pub(super) struct TimelineQuery {
    known_timelines: Arc<Timelines>,
}

impl TimelineQuery {
    pub(super) fn new(client: &Client) -> Self {
        Self { known_timelines: client.get_cached_timelines() }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        self.known_timelines.encode_query()
    }

    /// Updates the cache of `client` with `reply`, and returns the lineage of that reply.
    pub(super) fn decode_reply(
        &self,
        client: &Client,
        reply: &Reply,
    ) -> Result<Lineage, ClientError> {
        let timelines =
            Arc::new(self.known_timelines.decode_answer(&reply.body).ok_or_else(|| {
                let message = "the reply is not a list of timelines".to_owned();
                EncodingError { message, execution: Execution::NotExecuted }
            })?);
        let cache = &client.owner.timeline_cache.0;
        *cache.lock().unwrap_or_else(PoisonError::into_inner) = Arc::clone(&timelines);
        Ok(Lineage { timelines: Some(timelines), last_op: reply.op, is_complete: false })
    }
}

/// Finds the lineage of a reply.
pub(super) struct LineageLookup {
    pub(super) reply: Reply,
    /// The sender of `reply`, which has its timelines.
    responder: Option<ReplicaId>,
    read: Option<Box<(TimelineQuery, PollTarget, Poller)>>,
}

impl LineageLookup {
    pub(super) fn new(reply: Reply, responder: Option<ReplicaId>) -> Self {
        Self { reply, responder, read: None }
    }

    /// Returns `None` if the caller must repeat its read, because the replica that was asked lags behind the reply or
    /// has another lineage. After a timeout, the next call continues the lookup.
    pub(super) fn poll_lineage(
        &mut self,
        context: &mut Context<'_>,
        client: &Client,
    ) -> Poll<Result<Option<Lineage>, ClientError>> {
        client.owner.driver.process.check_process(Execution::NotExecuted)?;
        if self.reply.timeline.is_none() {
            return Poll::Ready(Ok(Some(Lineage { last_op: self.reply.op, ..Lineage::default() })));
        }
        if let Some(lineage) = Lineage::new(client.get_cached_timelines(), &self.reply) {
            return Poll::Ready(Ok(Some(lineage)));
        }
        let (query, target, poller) = &mut **self.read.get_or_insert_with(|| {
            let query = TimelineQuery::new(client);
            let target =
                PollTarget::StaleRead { min_op: OpNumber(0), query: query.encode().into() };
            let poller = Poller::new(client.clone(), None, TimeLimit::Reply);
            Box::new((query, target, poller.with_preferred_replica(self.responder)))
        });
        let answer = ready!(poller.poll_reply(context, target))?;
        let timelines = query.decode_reply(client, &answer)?.timelines;
        Poll::Ready(Ok(timelines.and_then(|timelines| Lineage::new(timelines, &self.reply))))
    }
}

impl Client {
    fn get_cached_timelines(&self) -> Arc<Timelines> {
        Arc::clone(&self.owner.timeline_cache.0.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Returns the lineage of `reply`, which a linearizable read has given, or `None` if that lineage is lost.
    pub(crate) async fn find_lineage(&self, reply: &Reply) -> Result<Option<Lineage>, ClientError> {
        let mut lineage = Lineage::new(self.get_cached_timelines(), reply);
        if lineage.is_none() {
            lineage = self.read_lineage().await?.timelines.and_then(|it| Lineage::new(it, reply));
        }
        Ok(lineage.map(Lineage::into_complete))
    }

    async fn read_lineage(&self) -> Result<Lineage, ClientError> {
        self.owner.driver.process.check_process(Execution::NotExecuted)?;
        let query = TimelineQuery::new(self);
        Ok(query.decode_reply(self, &self.read(query.encode()).await?)?.into_complete())
    }

    /// Returns the position at which a consumer that has stored `position` continues: the same one, or
    /// the first after a restore if it had consumed exactly the ops that were restored.
    ///
    /// Fails with [`CallError::LostHistory`] or [`ClientError::RolledBack`] if the consumer has seen ops that this
    /// cluster does not have. A [`Subscription`](super::Subscription) does this by itself. It does not wait for
    /// `position`, and needs a quorum only if that has a timeline and is beyond the replica that answers.
    pub async fn resolve_position(
        &self,
        position: impl Into<Position>,
    ) -> Result<Position, ClientError> {
        let mut position = position.into();
        let poll_target = PollTarget::CheckOp { op: position.op };
        let mut poller = Poller::new(self.clone(), None, TimeLimit::Reply);
        if let Err(error) = poll_fn(|context| poller.poll_reply(context, &poll_target)).await {
            position = skip_gap(position, &error).ok_or(error)?;
        }
        if !position.timeline.is_none() {
            let query = TimelineQuery::new(self);
            let mut lineage = query.decode_reply(self, &self.read_stale(query.encode()).await?)?;
            if lineage.find_timeline(position).is_none() {
                lineage = self.read_lineage().await?;
            }
            lineage.check_position(position)?;
        }
        Ok(position)
    }
}

/// Returns the position after the gap that `error` names, if `position` directly follows the last op before that gap.
/// Its consumer has then seen nothing that was lost.
pub(super) fn skip_gap(position: Position, error: &ClientError) -> Option<Position> {
    match *error {
        ClientError::Call(CallError::LostHistory { restored_op, next_op, .. })
            if position == (restored_op + 1).into() =>
        {
            Some(Position { op: next_op, ..position })
        }
        _ => None,
    }
}
