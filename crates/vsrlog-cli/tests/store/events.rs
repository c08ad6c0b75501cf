//! Follows the events of a state machine under the faults of the simulator, with the queries that a watch sends.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use vsrlog::store::{KeyValueStore, RedbStore, Stored, StoredStateMachine, Table, Transaction};
use vsrlog::testing::{Rng, Workload, simulate_application};
use vsrlog::{
    ApplyContext, CallError, Events, OpNumber, Reply, StateMachine, Timestamp, TypedStateMachine,
    decode_output, encode_input,
};
use vsrlog_executor::events::{
    EventAnswer, EventPosition, EventQuery, decode_message, encode_message,
};

const KEY_COUNT: u64 = 3;
const EVENT_COUNT: Table<(), u64> = Table::new(0);

/// Events are numbered without gaps. The number determines the key, and starts the value.
fn create_event(number: u64, padding_bytes: usize) -> ([u8; 1], Vec<u8>) {
    ([(number % KEY_COUNT) as u8], [&number.to_le_bytes()[..], &vec![0; padding_bytes]].concat())
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct MemoryEmitter {
    events: Events,
    event_count: u64,
}

impl TypedStateMachine for MemoryEmitter {
    const NAME: &'static str = "emitter";
    /// The padding of each event.
    type Request = Vec<usize>;
    /// Their numbers.
    type Reply = Range<u64>;
    type Query = ();
    type Answer = ();

    fn apply_request(&mut self, context: &ApplyContext, paddings: Vec<usize>) -> Range<u64> {
        let numbers = self.event_count..self.event_count + paddings.len() as u64;
        for (number, padding_bytes) in numbers.clone().zip(paddings) {
            let (key, value) = create_event(number, padding_bytes);
            self.events.emit_event(context, key, value);
        }
        self.event_count = numbers.end;
        numbers
    }

    fn answer_query(&self, (): ()) {}

    fn find_events(&self) -> Option<&Events> {
        Some(&self.events)
    }
}

struct StoredEmitter;

impl StoredStateMachine for StoredEmitter {
    const NAME: &'static str = "emitter";
    type Request = Vec<usize>;
    type Reply = Range<u64>;
    type Query = ();
    type Answer = ();

    fn open_store(directory: &Path) -> io::Result<impl KeyValueStore + 'static> {
        RedbStore::open(directory)
    }

    fn apply_request(
        transaction: &mut Transaction,
        context: &ApplyContext,
        paddings: Vec<usize>,
    ) -> io::Result<Range<u64>> {
        let event_count = EVENT_COUNT.find_value(transaction, &())?.unwrap_or(0);
        let numbers = event_count..event_count + paddings.len() as u64;
        for (number, padding_bytes) in numbers.clone().zip(paddings) {
            let (key, value) = create_event(number, padding_bytes);
            transaction.emit_event(context, key, value)?;
        }
        EVENT_COUNT.set_value(transaction, &(), &numbers.end)?;
        Ok(numbers)
    }

    fn answer_query(_: &Transaction, (): ()) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Debug, Default)]
struct Coverage {
    event_count: usize,
    /// Answers that ended within the events of one op.
    split_op_count: usize,
    trimmed_count: usize,
}

#[derive(Clone, Copy)]
struct Watch {
    position: EventPosition,
    /// `None` after events were dropped.
    next_number: Option<u64>,
}

struct WatchWorkload {
    /// One for each key.
    watches: Vec<Watch>,
    /// By the number of the event, from replies and answers.
    positions: BTreeMap<u64, EventPosition>,
    max_padding_bytes: usize,
    coverage: Arc<Mutex<Coverage>>,
}

impl WatchWorkload {
    fn record_position(&mut self, number: u64, position: EventPosition) {
        assert_eq!(*self.positions.entry(number).or_insert(position), position, "event {number}");
    }
}

impl<S> Workload<S> for WatchWorkload {
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8> {
        let max_bytes = if rng.u8(..16) == 0 { self.max_padding_bytes } else { 8 };
        encode_input(&Vec::from_iter((0..rng.usize(..5)).map(|_| rng.usize(..max_bytes)))).unwrap()
    }

    fn create_query(&mut self, rng: &mut Rng) -> Vec<u8> {
        let key = rng.usize(..self.watches.len());
        // A watch that resumes at a recent event reaches the boundary of the dropped ones.
        let mut earlier_events =
            self.positions.iter().rev().filter(|(number, _)| *number % KEY_COUNT == key as u64);
        if rng.bool()
            && let Some((&number, &position)) = earlier_events.nth(rng.usize(..12))
        {
            self.watches[key] = Watch { position, next_number: Some(number) };
        }
        let from = self.watches[key].position;
        encode_message(&EventQuery { from, prefix: vec![key as u8], omits_values: false })
    }

    fn record_reply(&mut self, _: &[u8], result: Result<Reply, CallError>) {
        let Ok(Reply { op, body, .. }) = result else { return };
        for (index, number) in (0..).zip(decode_output::<Range<u64>>(&body).unwrap()) {
            self.record_position(number, (op, index));
        }
    }

    fn record_answer(&mut self, query: &[u8], result: Result<Reply, CallError>) {
        let query: EventQuery = decode_message(query).unwrap();
        let key = usize::from(query.prefix[0]);
        let Watch { position, mut next_number } = self.watches[key];
        // Another client may have advanced the watch.
        let Some(reply) = result.ok().filter(|_| position == query.from) else { return };
        self.watches[key] = match decode_message(&reply.body).unwrap() {
            EventAnswer::Trimmed { first_op } => {
                assert!(first_op > position.0, "no event from {position:?} on was dropped");
                self.coverage.lock().unwrap().trimmed_count += 1;
                Watch { position: (first_op, 0), next_number: None }
            }
            EventAnswer::Events { events, next_position } => {
                for event in &events {
                    let number = u64::from_le_bytes(*event.value.first_chunk().unwrap());
                    assert_eq!(event.key, query.prefix);
                    assert_eq!(
                        number,
                        next_number.unwrap_or(number),
                        "an event was skipped or repeated"
                    );
                    self.record_position(number, event.position);
                    next_number = Some(number + KEY_COUNT);
                }
                let coverage = &mut *self.coverage.lock().unwrap();
                coverage.event_count += events.len();
                coverage.split_op_count +=
                    usize::from(next_position.is_some_and(|(_, index)| index > 0));
                Watch { position: next_position.unwrap_or((reply.op + 1, 0)), next_number }
            }
        };
    }
}

fn simulate_watches<S: StateMachine + 'static>(
    create_emitter: fn() -> S,
    max_padding_bytes: usize,
) -> Coverage {
    let coverage = Arc::new(Mutex::default());
    let create_watch = |key| Watch { position: (OpNumber(1), 0), next_number: Some(key) };
    let create_workload = || WatchWorkload {
        watches: (0..KEY_COUNT).map(create_watch).collect(),
        positions: BTreeMap::new(),
        max_padding_bytes,
        coverage: Arc::clone(&coverage),
    };
    simulate_application(0..30, create_emitter, create_workload).unwrap();
    std::mem::take(&mut *coverage.lock().unwrap())
}

#[test]
fn simulated_watches_get_each_stored_event_once() {
    let coverage = simulate_watches(Stored::<StoredEmitter>::default, 400 << 10);
    assert!(coverage.event_count > 100 && coverage.split_op_count > 0, "{coverage:?}");
}

#[test]
fn simulated_watches_get_each_event_in_memory_or_an_error() {
    let create_emitter =
        || MemoryEmitter { events: Events::with_max_bytes(2 << 10), event_count: 0 };
    let coverage = simulate_watches(create_emitter, 500);
    assert!(coverage.event_count > 100 && coverage.trimmed_count > 0, "{coverage:?}");
}

#[test]
fn store_drops_the_same_events_as_a_state_in_memory() {
    let mut stored = Stored::<StoredEmitter>::default();
    let mut expected = MemoryEmitter { events: Events::with_max_bytes(64 << 20), event_count: 0 };
    let (mut rng, mut first_op) = (Rng::with_seed(1), OpNumber(1));
    for op in 1..2000 {
        let context = ApplyContext::new(OpNumber(op), Timestamp(op));
        let paddings = [(); 3].map(|()| rng.usize(..400 << 10) >> rng.u8(..16));
        let request = encode_input(&paddings.to_vec()).unwrap();
        assert_eq!(stored.apply(&context, &request), expected.apply(&context, &request));
        let query = EventQuery { from: (first_op, 0), prefix: Vec::new(), omits_values: true };
        let answer = stored.read(&encode_message(&query));
        assert_eq!(answer, expected.read(&encode_message(&query)), "op {op}");
        if let Some(EventAnswer::Trimmed { first_op: op }) = decode_message(&answer) {
            first_op = op;
        }
    }
    assert!(first_op > OpNumber(300), "{first_op}");
}
