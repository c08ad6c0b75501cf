//! The two searches of a model: exhaustive and breadth-first, or by random walks.

use std::fmt;
use std::hash::Hash;
use std::time::{Duration, Instant};

use stateright::{Checker, HasDiscoveries, Model};

use super::ProtocolModel;
use super::coverage::Event;
use super::options::{Detail, InvalidModelOptions, ModelOptions};
use super::real::RealModel;
use super::step::{OPERATION_LISTS, Operation, Step};

/// The number of times that a random walk samples a replica and a kind of step. Most find no step.
const WALK_SAMPLE_COUNT: usize = 4096;

/// A schedule that violates a property.
#[derive(Clone, Debug)]
pub struct Counterexample {
    /// The name of the property.
    pub property: &'static str,
    /// Each step, with the state after it.
    pub steps: Vec<String>,
}

/// A model whose schedules can be printed.
pub(super) trait DescribeStep: Model {
    /// Describes `step`, which leads from the state `before` to the state `after`.
    fn describe_step(
        &self,
        before: &Self::State,
        step: Self::Action,
        after: &Self::State,
    ) -> String;
}

fn find_violation<M: Model>(model: &M, state: &M::State) -> Option<&'static str> {
    let mut properties = model.properties().into_iter();
    properties.find(|property| !(property.condition)(model, state)).map(|property| property.name)
}

/// Replays `steps` up to the first violation. The checker may have continued past it.
pub(super) fn create_counterexample<M>(model: &M, steps: Vec<M::Action>) -> Counterexample
where
    M: DescribeStep<Action: Copy>,
{
    let (mut state, mut lines) = (model.init_states().remove(0), Vec::new());
    for step in steps {
        let next_state = model.next_state(&state, step).expect("steps are deterministic");
        lines.push(model.describe_step(&state, step, &next_state));
        state = next_state;
        if let Some(property) = find_violation(model, &state) {
            return Counterexample { property, steps: lines };
        }
    }
    unreachable!("steps are deterministic, and these led to a violation")
}

/// The result of a search.
#[derive(Clone, Debug)]
pub struct Report {
    /// The number of distinct states of an exhaustive search, or of steps of random walks.
    pub state_count: usize,
    /// Whether the search covered everything that it was asked to.
    pub is_complete: bool,
    /// The first violation, at which the search stopped.
    pub counterexample: Option<Counterexample>,
    /// The situations that no step of the abstract model produced.
    pub unreached_events: Vec<Event>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { state_count, is_complete, counterexample, unreached_events } = self;
        let Some(Counterexample { property, steps }) = counterexample else {
            let extent = if *is_complete { "complete" } else { "INCOMPLETE" };
            write!(formatter, "no violation in {state_count} states ({extent})")?;
            return match unreached_events.as_slice() {
                [] => Ok(()),
                events => write!(formatter, "; not reached: {events:?}"),
            };
        };
        write!(formatter, "VIOLATED after {state_count} states: {property}")?;
        steps.iter().try_for_each(|step| write!(formatter, "\n  {step}"))
    }
}

/// Visits every state within the bounds of `options`, or as many as `timeout` allows.
pub fn check_exhaustively(
    options: &ModelOptions,
    thread_count: usize,
    timeout: Option<Duration>,
) -> Result<Report, InvalidModelOptions> {
    if options.detail == Detail::Real {
        return Ok(search_states(RealModel::new(options)?, thread_count, timeout, |_| Vec::new()));
    }
    let list_unreached_events = |model: &ProtocolModel| model.coverage.list_unreached_events();
    Ok(search_states(ProtocolModel::new(options)?, thread_count, timeout, list_unreached_events))
}

pub(super) fn search_states<M>(
    model: M,
    thread_count: usize,
    timeout: Option<Duration>,
    list_unreached_events: impl FnOnce(&M) -> Vec<Event>,
) -> Report
where
    M: DescribeStep + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Copy + PartialEq,
{
    let started_at = Instant::now();
    let mut builder =
        model.checker().threads(thread_count.max(1)).finish_when(HasDiscoveries::AnyFailures);
    if let Some(timeout) = timeout {
        builder = builder.timeout(timeout);
    }
    let checker = builder.spawn_bfs().join();
    let has_timed_out = timeout.is_some_and(|timeout| started_at.elapsed() >= timeout);
    let counterexample = (checker.discoveries().into_values())
        .map(|path| create_counterexample(checker.model(), path.into_actions()))
        .min_by_key(|counterexample| (counterexample.steps.len(), counterexample.property));
    Report {
        state_count: checker.unique_state_count(),
        is_complete: counterexample.is_none() && !has_timed_out,
        counterexample,
        unreached_events: list_unreached_events(checker.model()),
    }
}

/// Takes one random walk for each of `seeds`.
///
/// The simulation of `stateright` lists every step of every state and stops at the first repeated
/// state, which any restart followed by recovery produces. A walk here lists one kind of step of one
/// replica, and samples its own weights for the kinds.
pub fn check_random_walks(
    options: &ModelOptions,
    seeds: std::ops::Range<u64>,
) -> Result<Report, InvalidModelOptions> {
    if options.detail == Detail::Real {
        return Err(InvalidModelOptions::UnsupportedByRealReplicas("random walks"));
    }
    let model = ProtocolModel::new(options)?;
    let mut state_count = 0;
    let counterexample =
        seeds.into_iter().find_map(|seed| run_walk(&model, seed, &mut state_count));
    Ok(Report {
        state_count,
        is_complete: counterexample.is_none(),
        counterexample,
        unreached_events: model.coverage.list_unreached_events(),
    })
}

fn run_walk(model: &ProtocolModel, seed: u64, state_count: &mut usize) -> Option<Counterexample> {
    let mut random = fastrand::Rng::with_seed(seed);
    let lists: Vec<_> = (OPERATION_LISTS.into_iter())
        .flat_map(|(list, weight)| std::iter::repeat_n(list, weight << random.u32(0..4)))
        .collect();
    let samples_per_view = WALK_SAMPLE_COUNT >> random.u32(2..6);
    let mut state = model.create_initial_state();
    let (mut steps, mut operations) = (Vec::new(), Vec::new());
    for sample_index in 0..WALK_SAMPLE_COUNT {
        let replica = random.usize(..state.replicas.len());
        let list_operations = lists[random.usize(..lists.len())];
        operations.clear();
        list_operations(model, &state, replica, &mut |operation| operations.push(operation));
        // Unpaced, a walk would use up its views at once, and discard most confirmations.
        operations.retain(|&operation| match operation {
            Operation::Vote { view } | Operation::ChangeView { view, .. } => {
                usize::from(view) <= 1 + sample_index / samples_per_view
            }
            Operation::BeginConfirmation => random.u8(..16) == 0,
            _ => true,
        });
        let Some(&operation) = random.choice(&operations) else { continue };
        steps.push(Step { replica, operation });
        state = model.apply_step(&state, Step { replica, operation });
        *state_count += 1;
        if find_violation(model, &state).is_some() {
            return Some(create_counterexample(model, steps));
        }
    }
    None
}
