//! State machines whose state is in an embedded key-value store, and may exceed memory.
//!
//! The store holds the state of one checkpoint, and the changes after it are in memory. The replica's log makes those
//! durable, so a request writes nothing to the store, and a restart applies no request twice.
//!
//! A checkpoint divides the keys into *pages*. It lists the hash of each page as an
//! [external chunk](vsrlog_checkpoint::checkpoint::ExternalChunkStore), and stores only the changes since the previous checkpoint.
//! A page is read from the store when a peer or a backup asks for it. The hashes also verify each read of a request.
//!
//! The changes of a checkpoint enter the store as the first step of the next one, when it is known to be saved. So after
//! any crash the store has the state of the saved checkpoint or of its predecessor, and a *marker* in it says which.
//! `journal/embedded-store.md` has the alternatives.
//!
//! A checkpoint follows 32,000 requests, or 16 MiB of requests or of changes. The changes of up to three checkpoints stay in
//! memory, and those that exceed their share of the memory limit spill to temporary files in the data directory. A checkpoint
//! hashes each changed page of about 64 KiB, so scattered changes cost more than adjacent ones. A read fetches up to 16
//! adjacent entries or 2 KiB, for which the replica keeps one key and 24 bytes in memory. The store keeps 64 MiB of events.
//!
//! `cargo run --release -p vsrlog-cli --example measure_store` measures restarts and watches.

#![forbid(unsafe_code)]

mod block;
mod changes;
mod events;
mod key;
mod page;
mod page_source;
mod page_update;
mod restore;
mod shared;
mod spill;
mod table;
mod transaction;
mod version;

use std::io;
use std::marker::PhantomData;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use serde::Serialize;
use serde::de::DeserializeOwned;
pub use vsrlog_checkpoint::checkpoint::{
    Entries, KeyValueStore, MemoryStore, SpillFile, StoreSnapshot,
};

use self::changes::SpillPolicy;
pub use self::key::Key;
use self::shared::SharedStore;
pub use self::table::Table;
pub use self::transaction::Transaction;
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, CheckpointWriter, Snapshot};
use vsrlog_executor::state_machine::{ApplyContext, RequestValidator, StateMachine};
use vsrlog_executor::timer::Deadline;
use vsrlog_executor::typed::{
    TypedInterface, check_request_version, decode_input, decode_new_input, find_reply_value,
    process_input, process_request,
};
use vsrlog_format::memory::{MemoryBudget, RequestMemory};
use vsrlog_format::quorum::INITIAL_VERSION;
use vsrlog_value::compute_message_digest;

use self::version::Version;
use vsrlog_executor::events::decode_message;

/// The changes of three checkpoints are in memory at once, and so are the pages that the store rewrites. With these
/// estimates, the default interval of 256 MiB holds up to 32,000 requests or 16 MiB. A replay spans up to three intervals.
const UNSAVED_BYTES_PER_REQUEST: u64 = 16 << 10;
const UNSAVED_BYTES_PER_REQUEST_BYTE: u64 = 32;
/// That interval also ends at 16 MiB of changes.
const UNSAVED_BYTES_PER_CHANGED_BYTE: u64 = 32;
/// The changes of one checkpoint spill above this fraction of the memory limit.
const SPILL_DIVISOR: u64 = 16;
/// The estimates also bound a replay, so they exceed the actual memory. With this multiple of the limit as the budget, an
/// interval and its overrun end where their changes would spill.
const BUDGET_FACTOR: u64 = 2 * UNSAVED_BYTES_PER_CHANGED_BYTE / SPILL_DIVISOR;
/// Each change of the budget is a message to the protocol thread.
const BUDGET_GRANULARITY_BYTES: u64 = 1 << 20;

/// A deterministic application whose whole state is in [`Table`]s. Run it as [`Stored<Self>`].
///
/// Its messages follow the rules of [`TypedStateMachine`](vsrlog_executor::typed::TypedStateMachine). An `io::Error` stops this
/// replica before it replies, so pass on those of the tables, and report a refused request in the `Reply`.
pub trait StoredStateMachine: 'static {
    /// A name that never changes. See [`StateMachine::get_name`].
    const NAME: &'static str;

    /// See [`StateMachine::get_version`].
    const VERSION: u32 = INITIAL_VERSION;

    /// A change of the state.
    type Request: PartialEq + Serialize + DeserializeOwned;
    /// The result of a request.
    type Reply: PartialEq + Serialize + DeserializeOwned;
    /// A question about the state.
    type Query: PartialEq + Serialize + DeserializeOwned;
    /// The result of a query.
    type Answer: PartialEq + Serialize + DeserializeOwned;

    /// Opens or creates the store in `directory`, which exists within the replica's data directory.
    fn open_store(directory: &Path) -> io::Result<impl KeyValueStore + 'static>;

    /// Applies a committed request. The changes and the reply may depend only on the arguments.
    fn apply_request(
        transaction: &mut Transaction,
        context: &ApplyContext,
        request: Self::Request,
    ) -> io::Result<Self::Reply>;

    /// Answers a query from the current state.
    fn answer_query(transaction: &Transaction, query: Self::Query) -> io::Result<Self::Answer>;

    /// See [`TypedStateMachine::get_request_version`](vsrlog_executor::typed::TypedStateMachine::get_request_version).
    fn get_request_version(request: &Self::Request) -> u32 {
        let _ = request;
        INITIAL_VERSION
    }

    /// Returns the earliest deadline in the state. See [`StateMachine::find_next_deadline`].
    fn find_earliest_deadline(transaction: &Transaction) -> io::Result<Option<Deadline>> {
        let _ = transaction;
        Ok(None)
    }

    /// Handles and removes the deadlines that `context` has reached. See [`StateMachine::apply_timer`].
    fn handle_deadline(transaction: &mut Transaction, context: &ApplyContext) -> io::Result<()> {
        let _ = (transaction, context);
        Ok(())
    }
}

/// The [`StateMachine`] that runs `A`. Its default value has the initial state, in which every table is empty.
pub struct Stored<A> {
    transaction: Transaction,
    /// That of the last finished or restored checkpoint.
    version: Arc<Version>,
    /// The result of the captured snapshot.
    next_version: Arc<OnceLock<Arc<Version>>>,
    application: PhantomData<fn() -> A>,
}

impl<A: StoredStateMachine> Default for Stored<A> {
    fn default() -> Self {
        let store = SharedStore::new(|directory| Ok(Arc::new(A::open_store(directory)?)));
        Self::from_version(Arc::new(Version::create_initial(store)), SpillPolicy::default())
    }
}

impl<A> Stored<A> {
    fn from_version(version: Arc<Version>, spill_policy: SpillPolicy) -> Self {
        let transaction = Transaction::new(Arc::clone(&version), spill_policy);
        Self { transaction, version, next_version: Arc::default(), application: PhantomData }
    }

    /// Makes changes spill to the data directory of `checkpoint`, if it has one.
    fn select_spill_directory(&mut self, checkpoint: &Checkpoint) {
        let external = checkpoint.get_store().find_external_store();
        if let Some(create_file) = external.and_then(|store| store.create_spill_file.clone()) {
            self.transaction.spill_policy.create_file = create_file;
        }
    }

    /// Returns the current state, for the checks of a test.
    pub fn get_transaction(&self) -> &Transaction {
        &self.transaction
    }
}

/// Stops the replica after an error. It has replied to nothing that saw the unfinished changes, and it saves none.
fn expect_success<T>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| panic!("I/O error in the embedded store: {error}"))
}

impl<A: StoredStateMachine> TypedInterface for Stored<A> {
    type Request = A::Request;
    type Reply = A::Reply;
    type Query = A::Query;
    type Answer = A::Answer;
}

impl<A: StoredStateMachine> StateMachine for Stored<A> {
    fn get_name() -> &'static str {
        A::NAME
    }

    fn get_version(&self) -> u32 {
        A::VERSION
    }

    fn get_request_validator(&self) -> Option<RequestValidator> {
        Some(|request, version| {
            check_request_version(decode_new_input(request), A::get_request_version, version)
        })
    }

    // `process_request` compares the address of the result, which inlining could duplicate.
    #[inline(never)]
    fn get_replay_validator(&self) -> Option<RequestValidator> {
        Some(|request, version| {
            check_request_version(decode_input(request), A::get_request_version, version)
        })
    }

    fn estimate_request_memory(request: &[u8]) -> RequestMemory {
        let unsaved_bytes =
            UNSAVED_BYTES_PER_REQUEST + UNSAVED_BYTES_PER_REQUEST_BYTE * request.len() as u64;
        RequestMemory { unsaved_bytes, ..RequestMemory::default() }
    }

    fn fit_memory(&mut self, limit_bytes: u64) -> MemoryBudget {
        self.transaction.spill_policy.max_memory_bytes = (limit_bytes / SPILL_DIVISOR) as usize;
        let bytes = self.transaction.get_uncaptured_bytes() as u64 * UNSAVED_BYTES_PER_CHANGED_BYTE;
        let uncaptured_bytes = bytes - bytes % BUDGET_GRANULARITY_BYTES;
        let max_unsaved_bytes = limit_bytes.saturating_mul(BUDGET_FACTOR);
        MemoryBudget { max_unsaved_bytes, uncaptured_bytes, ..MemoryBudget::UNLIMITED }
    }

    fn prefetch_request(
        &mut self,
        _: &ApplyContext,
        _: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.select_spill_directory(checkpoint);
        Ok(())
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        let validator = self.get_replay_validator();
        process_request(context, validator, request, decode_input(request), |request| {
            expect_success(A::apply_request(&mut self.transaction, context, request))
        })
    }

    fn compute_reply_digest(&self, request: &[u8], reply: &[u8]) -> Option<u64> {
        compute_message_digest::<A::Reply>(find_reply_value(request, reply)?)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        if let Some(query) = decode_message(query) {
            return expect_success(self.transaction.answer_event_query(&query));
        }
        process_input(query, decode_new_input(query), |query| {
            expect_success(A::answer_query(&self.transaction, query))
        })
    }

    fn find_next_deadline(&self) -> Option<Deadline> {
        expect_success(A::find_earliest_deadline(&self.transaction))
    }

    fn apply_timer(&mut self, context: &ApplyContext) {
        expect_success(A::handle_deadline(&mut self.transaction, context));
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.next_version = Arc::default();
        let (previous, result) = (Arc::clone(&self.version), Arc::clone(&self.next_version));
        let changes = self.transaction.capture_changes();
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            let version = previous.write_successor(Arc::clone(&changes), writer)?;
            // A repeated call has an equal result.
            let _ = result.set(version);
            Ok(())
        })
    }

    fn finish_checkpoint(&mut self) {
        self.version = Arc::clone(self.next_version.get().expect("the snapshot was written"));
        self.transaction.adopt_version(Arc::clone(&self.version));
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.select_spill_directory(checkpoint);
        let spill_policy = self.transaction.spill_policy.clone();
        let version = restore::restore_version(&self.version.store, checkpoint, &spill_policy)?;
        *self = Self::from_version(version, spill_policy);
        Ok(())
    }
}
