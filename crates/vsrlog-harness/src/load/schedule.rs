//! When each batch is due, how large it is and who submits it. The schedule depends only on the
//! scenario, never on replies: that is what makes the load open-loop.
//!
//! A sum of independent Poisson processes is a Poisson process, so each shard of the load samples
//! its own arrivals at its share of the rate.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};

use super::BatchDescription;
use super::payments::PaymentMix;
use crate::scenario::{Load, Scenario};

const MAX_DUPLICATE_DELAY_S: f64 = 30.0;
const MAX_FOLLOW_UP_DELAY_S: f64 = 20.0;

/// A batch that is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Arrival {
    /// The intended send time, since the start of the warm-up.
    pub intended: Duration,
    /// The intended send time of the first submission. It differs only for a duplicate or a follow-up.
    pub created: Duration,
    /// Determines the transfers.
    pub seed: u64,
    /// The size of the batch.
    pub transfer_count: u32,
    /// The index of the client that submits it.
    pub client: u32,
    /// Whether another client has submitted the same batch.
    pub is_duplicate: bool,
    /// If this batch has the posts, voids and resendings of the batch with `seed`, the size of that one.
    pub original_count: Option<u16>,
}

impl Arrival {
    /// `id_time_ms` is the Unix time of `created`.
    pub(super) fn describe_batch(&self, id_time_ms: u64) -> BatchDescription {
        let (seed, delay_ms) = (self.seed, (self.intended - self.created).as_millis() as u16);
        match self.original_count {
            Some(count) => BatchDescription::FollowUps { seed, id_time_ms, count, delay_ms },
            None => BatchDescription::Transfers {
                seed,
                id_time_ms,
                count: self.transfer_count,
                is_altered: false,
            },
        }
    }
}

/// The arrivals of one shard, in order of time.
pub struct Schedule {
    load: Load,
    size_classes: WeightedIndex<f64>,
    group_count: u32,
    group_ranks: Option<Zipf<f64>>,
    /// `(end in seconds, batches per second)` of each remaining step, the current one last.
    steps: Vec<(f64, f64)>,
    end_s: f64,
    time_s: f64,
    rng: SmallRng,
    next_original: Option<Arrival>,
    /// Also the follow-ups.
    duplicates: BinaryHeap<Reverse<Arrival>>,
}

impl Schedule {
    /// Returns the share of `shard`, which is one of `shard_count`, in the load of `scenario`.
    ///
    /// # Panics
    /// If a value of `scenario.load` is one that [`Scenario::parse`] refuses.
    pub fn new(scenario: &Scenario, shard: usize, shard_count: usize) -> Self {
        let load = scenario.load.clone();
        let end_s = scenario.warmup_s + scenario.duration_s;
        let batches_per_s = load.transfers_per_s * PaymentMix::new(&load).original_fraction
            / load.get_mean_batch_size()
            / shard_count as f64;
        let steps = scenario.get_load_steps();
        let ends = steps.iter().skip(1).map(|step| step.0).chain([end_s]);
        let mut steps: Vec<_> = ends.zip(steps.iter().map(|step| step.1 * batches_per_s)).collect();
        steps.reverse();
        let mut schedule = Self {
            size_classes: WeightedIndex::new(load.batch_sizes.iter().map(|class| class.2))
                .expect("batch_sizes was validated"),
            group_count: scenario.count_groups() as u32,
            group_ranks: scenario.groups.as_ref().map(|groups| {
                Zipf::new(groups.count as f64, groups.zipf_exponent).expect("groups was validated")
            }),
            load,
            steps,
            end_s,
            time_s: 0.0,
            rng: SmallRng::seed_from_u64(scenario.seed.rotate_left(32) ^ shard as u64),
            next_original: None,
            duplicates: BinaryHeap::new(),
        };
        schedule.next_original = schedule.sample_original();
        schedule
    }

    fn sample_original(&mut self) -> Option<Arrival> {
        loop {
            let &(step_end_s, batches_per_s) = self.steps.last()?;
            self.time_s += self.rng.sample::<f64, _>(Exp1) / batches_per_s;
            if self.time_s < step_end_s {
                break;
            }
            // The process is memoryless, so it can start afresh at a change of rate.
            self.time_s = step_end_s;
            self.steps.pop();
        }
        let (min, max, _) = self.load.batch_sizes[self.rng.sample(&self.size_classes)];
        let intended = Duration::from_secs_f64(self.time_s);
        let arrival = Arrival {
            intended,
            created: intended,
            seed: self.rng.random(),
            transfer_count: self.rng.random_range(min..=max),
            client: self.sample_client(),
            is_duplicate: false,
            original_count: None,
        };
        if let transfer_count @ 1.. =
            PaymentMix::new(&self.load).count_follow_ups(arrival.seed, arrival.transfer_count)
        {
            // The same client sends it, so it executes after its original.
            let intended = intended
                + Duration::from_secs_f64(self.rng.random::<f64>() * MAX_FOLLOW_UP_DELAY_S);
            let original_count = Some(arrival.transfer_count as u16);
            let follow_up = Arrival { intended, transfer_count, original_count, ..arrival };
            self.duplicates
                .extend((intended.as_secs_f64() < self.end_s).then_some(Reverse(follow_up)));
        }
        if self.rng.random_bool(self.load.duplicate_fraction) {
            let duplicate = self.sample_duplicate(arrival);
            self.duplicates.push(Reverse(duplicate));
        }
        Some(arrival)
    }

    fn sample_client(&mut self) -> u32 {
        let rank = self.group_ranks.map_or(1, |ranks| self.rng.sample(ranks) as u32);
        let index_in_group = self.rng.random_range(0..self.load.clients as u32 / self.group_count);
        index_in_group * self.group_count + rank.clamp(1, self.group_count) - 1
    }

    fn sample_duplicate(&mut self, original: Arrival) -> Arrival {
        let max_delay_s = MAX_DUPLICATE_DELAY_S.min(self.end_s - self.time_s);
        let delay = Duration::from_secs_f64(self.rng.random::<f64>() * max_delay_s);
        let client_count = self.load.clients as u32;
        let client_offset =
            self.rng.random_range(1..(client_count / self.group_count).max(2)) * self.group_count;
        Arrival {
            intended: original.intended + delay,
            client: (original.client + client_offset) % client_count,
            is_duplicate: true,
            ..original
        }
    }
}

impl Iterator for Schedule {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let next_duplicate = self.duplicates.peek().map(|duplicate| duplicate.0.intended);
        match self.next_original {
            Some(original) if next_duplicate.is_none_or(|time| original.intended <= time) => {
                self.next_original = self.sample_original();
                Some(original)
            }
            _ => self.duplicates.pop().map(|duplicate| duplicate.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    fn collect_arrivals(text: &str, shard_count: usize) -> Vec<Arrival> {
        let scenario = Scenario::parse(text).unwrap();
        (0..shard_count).flat_map(|shard| Schedule::new(&scenario, shard, shard_count)).collect()
    }

    #[test]
    fn shards_add_up_to_the_offered_rate() {
        let arrivals = collect_arrivals("warmup_s = 0\nduration_s = 600", 3);
        let total: u64 = arrivals.iter().map(|arrival| u64::from(arrival.transfer_count)).sum();
        assert!((total as f64 / 600.0 / 150_000.0 - 1.0).abs() < 0.02, "{total}");
    }

    #[test]
    fn intervals_are_exponential() {
        let arrivals = collect_arrivals("load.batch_sizes = [[150, 150, 1]]", 1);
        let intervals = arrivals.windows(2).map(|pair| pair[1].intended - pair[0].intended);
        let above_mean_count = intervals.filter(|interval| interval.as_micros() >= 1000).count();
        assert!((above_mean_count as f64 / arrivals.len() as f64 - (-1.0f64).exp()).abs() < 0.01);
    }

    #[test]
    fn load_faults_change_the_rate() {
        let text = "warmup_s = 0
            duration_s = 4
            load = { batch_sizes = [[15, 15, 1]], duplicate_fraction = 0 }
            faults = [
                { at_s = 1, kind = 'load', factor = 10, for_s = 1 },
                { at_s = 2, kind = 'load', factor = 0, for_s = 1 },
            ]";
        let mut counts = [0.0f64; 4];
        for arrival in collect_arrivals(text, 1) {
            counts[arrival.intended.as_secs() as usize] += 1.0;
        }
        assert_eq!(counts.map(|count| (count / 10_000.0).round()), [1.0, 10.0, 0.0, 1.0]);
    }

    #[test]
    fn groups_follow_the_exponent_and_keep_their_duplicates() {
        let text = "groups.count = 4\nload = { duplicate_fraction = 0.5, clients = 12 }";
        let (mut counts, mut groups) = ([0.0f64; 4], HashMap::new());
        for arrival in collect_arrivals(text, 1) {
            let group = arrival.client as usize % 4;
            assert_eq!(*groups.entry(arrival.seed).or_insert(group), group);
            counts[group] += 1.0;
        }
        assert_eq!(counts.map(|count| (counts[0] / count).round()), [1.0, 2.0, 3.0, 4.0]);
    }

    #[test]
    fn duplicate_follows_its_original_from_another_client() {
        let arrivals = collect_arrivals("load = { duplicate_fraction = 0.5, clients = 2 }", 1);
        assert!(arrivals.is_sorted_by_key(|arrival| arrival.intended));
        let mut originals = HashMap::new();
        for arrival in &arrivals {
            let original = *originals.entry(arrival.seed).or_insert(arrival);
            assert!(!original.is_duplicate);
            assert_eq!(arrival.client != original.client, arrival.is_duplicate);
            assert_eq!(arrival.created, original.intended);
            assert!(arrival.intended - original.intended <= Duration::from_secs(30));
        }
        assert!((arrivals.len() as f64 / originals.len() as f64 - 1.5).abs() < 0.02);
    }
}
