//! Runs an application's state machine and workload in the simulator.
//!
//! Each boot of a replica has an [`ApplicationInstance`] within the simulator's own state machine, which
//! passes on every call that it gets. So the instance sees the real schedule of requests, reads,
//! previews, snapshots and restores under every fault. Its requests, replies and chunks stay in
//! shared tables, and only their call ids and checkpoint numbers cross the simulated links and disks.
//! That keeps the simulator's tiny limits and its checkers valid for an application of any size.
//!
//! Each replica also has an embedded store, which no fault changes. So an instance finds it current after a
//! crash, behind after a state transfer, and ahead after the erasure or the rollback of its disk.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, ChunkId, ChunkStore, ExternalChunkStore,
    MemoryChunkStore,
};
use vsrlog_client_core::workload::{Rng, Workload};
use vsrlog_client_core::{CallError, Reply};
use vsrlog_executor::state_machine::{
    ApplyContext, Prepared, StateMachine, answer_query, apply_request,
};
use vsrlog_executor::timer::Deadline;
use vsrlog_format::types::ReplicaId;
use vsrlog_store::MemoryStore;

use crate::checker::history::CallKind;
use crate::cluster::POLL_CALL;
use crate::driver::{Verbosity, run_application_seed};
use crate::runner::{Failure, catch_failure};
use crate::state_machine::{CallId, decode_reply};

/// Runs the state machine on a simulated cluster once for each of `seeds`, and returns the number of
/// requests that it executed.
///
/// A seed determines the cluster's size and limits, the calls of several clients, and a schedule of
/// crashes, partitions, wrong clocks and disk faults. It fails if two replicas return different
/// replies or write different checkpoints, or if the state machine or the workload panics.
pub fn simulate_application<S, W>(
    seeds: Range<u64>,
    create_state_machine: impl Fn() -> S + Send + Sync + 'static,
    create_workload: impl Fn() -> W,
) -> Result<usize, SimulationError>
where
    S: StateMachine + 'static,
    W: Workload<S> + Send + 'static,
{
    let create_state_machine = Arc::new(create_state_machine);
    let mut request_count = 0;
    for seed in seeds {
        let chunks = Arc::new(MemoryChunkStore::default());
        let tables = Arc::new(Mutex::new(Tables {
            workload: Box::new(create_workload()),
            rng: Rng::with_seed(seed).fork(),
            inputs: Vec::new(),
            replies: BTreeMap::new(),
            answers: BTreeMap::new(),
            checkpoints: vec![(Checkpoint::new(chunks.clone()), ChunkId::default())],
            chunks,
            stores: BTreeMap::new(),
        }));
        let (create_state_machine, tables_of_run) = (create_state_machine.clone(), tables.clone());
        let application = Application(Arc::new(TypedApplication {
            create_state_machine: Box::new(move || create_state_machine()),
            tables: tables_of_run,
        }));
        catch_failure(seed, || run_application_seed(seed, Verbosity::Silent, Some(application)))
            .map_err(|Failure { seed, message }| SimulationError { seed, message })?;
        request_count += lock_tables(&tables).replies.len();
    }
    Ok(request_count)
}

/// A seed of [`simulate_application`] failed. Running only that seed reproduces it, unless the
/// state machine is not deterministic.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("seed {seed} failed: {message}")]
pub struct SimulationError {
    /// The seed.
    pub seed: u64,
    /// The violation or the panic message.
    pub message: String,
}

/// An application within one run. Only [`simulate_application`] creates one.
#[derive(Clone)]
pub struct Application(pub(crate) Arc<dyn ApplicationHooks>);

impl fmt::Debug for Application {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Application")
    }
}

pub(crate) trait ApplicationHooks: Send + Sync {
    fn create_instance(&self, replica: ReplicaId) -> Box<dyn ApplicationInstance>;
    /// Samples the input of the call with the next id.
    fn record_invocation(&self, kind: CallKind);
    fn record_result(&self, call: CallId, kind: CallKind, result: &Result<Reply, CallError>);
}

/// One instance of the application's state machine. `version` counts the applied requests.
pub(crate) trait ApplicationInstance {
    fn apply_call(&mut self, context: &ApplyContext, call: CallId, prepared: Option<Prepared>);
    fn answer_call(&mut self, call: CallId, version: u64);
    fn prepare_call(&mut self, call: CallId) -> Option<Prepared>;
    fn find_next_deadline(&self) -> Option<Deadline>;
    fn apply_timer(&mut self, context: &ApplyContext);
    fn prepare_capture(&mut self, context: &ApplyContext);
    /// Returns the number of the checkpoint, and a function that writes it.
    fn capture_state(&mut self) -> (usize, Box<dyn FnOnce() + Send>);
    fn finish_checkpoint(&mut self);
    fn restore_state(&mut self, checkpoint_number: usize);
}

struct Tables<S> {
    workload: Box<dyn Workload<S> + Send>,
    rng: Rng,
    /// By call id.
    inputs: Vec<Bytes>,
    replies: BTreeMap<CallId, Bytes>,
    /// A read may be answered several times, from different versions.
    answers: BTreeMap<(CallId, u64), Bytes>,
    /// Each checkpoint and its root, by number. Number 0 is the empty one.
    checkpoints: Vec<(Checkpoint, ChunkId)>,
    /// Those of all checkpoints, including the external ones.
    chunks: Arc<MemoryChunkStore>,
    stores: BTreeMap<ReplicaId, Arc<MemoryStore>>,
}

fn lock_tables<S>(tables: &Mutex<Tables<S>>) -> MutexGuard<'_, Tables<S>> {
    tables.lock().unwrap_or_else(PoisonError::into_inner)
}

struct TypedApplication<S> {
    create_state_machine: Box<dyn Fn() -> S + Send + Sync>,
    tables: Arc<Mutex<Tables<S>>>,
}

impl<S: StateMachine + 'static> ApplicationHooks for TypedApplication<S> {
    fn create_instance(&self, replica: ReplicaId) -> Box<dyn ApplicationInstance> {
        let Tables { chunks, stores, .. } = &mut *lock_tables(&self.tables);
        let store = Arc::clone(stores.entry(replica).or_default());
        Box::new(TypedInstance {
            chunks: Arc::new(ExternalChunkStore::new(
                chunks.clone(),
                move |_, _| Ok(store.clone()),
            )),
            state_machine: (self.create_state_machine)(),
            checkpoint_number: 0,
            tables: Arc::clone(&self.tables),
        })
    }

    fn record_invocation(&self, kind: CallKind) {
        let Tables { workload, rng, inputs, .. } = &mut *lock_tables(&self.tables);
        let input = match kind {
            CallKind::Request => workload.create_request(rng),
            _ => workload.create_query(rng),
        };
        inputs.push(input.into());
    }

    fn record_result(&self, call: CallId, kind: CallKind, result: &Result<Reply, CallError>) {
        let Tables { workload, inputs, replies, answers, .. } = &mut *lock_tables(&self.tables);
        let result = result.clone().map(|Reply { op, body, timeline }| match kind {
            CallKind::Request => Reply { op, body: replies[&call].clone(), timeline },
            _ => Reply {
                op,
                body: answers[&(call, decode_reply(&body).1.version)].clone(),
                timeline,
            },
        });
        match kind {
            CallKind::Request => workload.record_reply(&inputs[call.0], result),
            CallKind::Read => workload.record_answer(&inputs[call.0], result),
        }
    }
}

struct TypedInstance<S> {
    state_machine: S,
    chunks: Arc<dyn ChunkStore>,
    /// The last checkpoint that was finished or restored.
    checkpoint_number: usize,
    tables: Arc<Mutex<Tables<S>>>,
}

impl<S> Tables<S> {
    /// Returns the checkpoint with `number` in the store `chunks` of an instance.
    fn open_checkpoint(&self, number: usize, chunks: Arc<dyn ChunkStore>) -> Checkpoint {
        match number {
            0 => Checkpoint::new(chunks),
            _ => Checkpoint::open(chunks, self.checkpoints[number].1).expect("no chunk is freed"),
        }
    }
}

impl<S: StateMachine> TypedInstance<S> {
    /// The simulator upgrades its own state machine, to versions that the application may lack.
    fn limit_version(&self, mut context: ApplyContext) -> ApplyContext {
        context.version = context.version.min(self.state_machine.get_version());
        context
    }
}

impl<S: StateMachine + 'static> ApplicationInstance for TypedInstance<S> {
    fn apply_call(&mut self, context: &ApplyContext, call: CallId, prepared: Option<Prepared>) {
        let context = &self.limit_version(*context);
        let tables = &mut *lock_tables(&self.tables);
        let (request, (checkpoint, _)) =
            (&tables.inputs[call.0], &tables.checkpoints[self.checkpoint_number]);
        (self.state_machine.prefetch_request(context, request, checkpoint))
            .expect("prefetch_request failed on an intact checkpoint");
        let reply = Bytes::from(apply_request(&mut self.state_machine, context, request, prepared));
        self.state_machine.finish_request();
        let first_reply = tables.replies.entry(call).or_insert_with(|| reply.clone());
        assert!(
            *first_reply == reply,
            "replicas reply {first_reply:?} and {reply:?} to {request:?} at op {}",
            context.op
        );
        tables.workload.check_state(&self.state_machine);
    }

    fn answer_call(&mut self, call: CallId, version: u64) {
        if call == POLL_CALL {
            return;
        }
        let tables = &mut *lock_tables(&self.tables);
        let (query, (checkpoint, _)) =
            (&tables.inputs[call.0], &tables.checkpoints[self.checkpoint_number]);
        let answer = answer_query(&mut self.state_machine, query, checkpoint);
        let answer = answer.expect("a read failed on an intact checkpoint");
        tables.answers.insert((call, version), answer.into());
    }

    fn prepare_call(&mut self, call: CallId) -> Option<Prepared> {
        let request = lock_tables(&self.tables).inputs[call.0].clone();
        self.state_machine.prepare(&request)
    }

    fn find_next_deadline(&self) -> Option<Deadline> {
        self.state_machine.find_next_deadline()
    }

    fn apply_timer(&mut self, context: &ApplyContext) {
        self.state_machine.apply_timer(&self.limit_version(*context));
        self.state_machine.finish_request();
        lock_tables(&self.tables).workload.check_state(&self.state_machine);
    }

    fn prepare_capture(&mut self, context: &ApplyContext) {
        self.state_machine.prepare_capture(&self.limit_version(*context));
    }

    fn capture_state(&mut self) -> (usize, Box<dyn FnOnce() + Send>) {
        let (mut snapshot, number) = (self.state_machine.capture(), self.checkpoint_number + 1);
        let (tables, chunks) = (Arc::clone(&self.tables), Arc::clone(&self.chunks));
        let write_checkpoint = move || {
            let tables = &mut *lock_tables(&tables);
            let previous = tables.open_checkpoint(number - 1, Arc::clone(&chunks));
            let mut writer = CheckpointWriter::new(&previous);
            let (checkpoint, root) =
                match snapshot.write_to(&mut writer).and_then(|()| writer.finish_checkpoint()) {
                    // A restore has superseded it.
                    Err(CheckpointError::Cancelled) => return,
                    result => result.expect("a snapshot failed on an intact store"),
                };
            if tables.checkpoints.len() == number {
                for id in checkpoint.get_manifest().iter_external_chunks() {
                    let content = chunks.read_chunk(id).expect("the embedded store lacks a page");
                    tables.chunks.lock_chunks().insert(id, content);
                }
                let checkpoint =
                    Checkpoint::open(tables.chunks.clone(), root).expect("it was just written");
                tables.checkpoints.push((checkpoint, root));
            }
            assert!(
                tables.checkpoints[number].1 == root,
                "replicas write different checkpoints; look for a HashMap, a HashSet, a local time \
                 or a cache in the state"
            );
        };
        (number, Box::new(write_checkpoint))
    }

    fn finish_checkpoint(&mut self) {
        self.checkpoint_number += 1;
        self.state_machine.finish_checkpoint();
    }

    fn restore_state(&mut self, checkpoint_number: usize) {
        self.checkpoint_number = checkpoint_number;
        let tables = lock_tables(&self.tables);
        (self
            .state_machine
            .restore(&tables.open_checkpoint(checkpoint_number, Arc::clone(&self.chunks))))
        .expect("restore failed on an intact checkpoint");
        tables.workload.check_state(&self.state_machine);
    }
}
