//! The content of every batch, as a pure function of the scenario and a 24-byte description. The
//! history stores only descriptions, and the verifier generates the batches again.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

use super::payments::PaymentMix;
use crate::records::{Account, Batch, Transfer};
use crate::scenario::Scenario;

pub(super) const ACCOUNTS_PER_BALANCE_READ: usize = 100;
const LEDGER: u32 = 1;
const MAX_AMOUNT: u64 = 100_000;
/// A prime above the largest account count, so that multiplying by it permutes the ranks.
const RANK_MULTIPLIER: u64 = (1 << 61) - 1;

/// Determines one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum BatchDescription {
    /// The accounts with consecutive indexes.
    Accounts { first_index: u64, count: u32 },
    /// Random transfers whose ids have the time `id_time_ms`, less their `id_delay_ms`.
    Transfers { seed: u64, id_time_ms: u64, count: u32, is_altered: bool },
    /// Random transfers whose id times ascend evenly over `span_ms` from `first_time_ms`.
    OldTransfers { seed: u64, first_time_ms: u64, span_ms: u32, count: u16, is_altered: bool },
    /// The posts, voids and resendings of the `Transfers` with these fields, whose ids are `delay_ms` later.
    FollowUps { seed: u64, id_time_ms: u64, count: u16, delay_ms: u16 },
}

impl BatchDescription {
    /// Returns what determines the transfer ids. Batches with different seeds share no id: two ids of one
    /// millisecond are equal with a probability of 2^-74.
    pub(crate) fn get_seed(&self) -> Option<u64> {
        match *self {
            Self::Accounts { .. } => None,
            Self::FollowUps { seed, .. } => Some(mix_bits(seed)),
            Self::Transfers { seed, .. } | Self::OldTransfers { seed, .. } => Some(seed),
        }
    }

    /// Returns a batch with the same ids, in which every second transfer has another amount.
    pub(crate) fn alter_amounts(mut self) -> Self {
        if let Self::Transfers { is_altered, .. } | Self::OldTransfers { is_altered, .. } =
            &mut self
        {
            *is_altered = true;
        }
        self
    }
}

#[derive(Debug)]
pub(crate) struct Workload {
    account_count: u64,
    account_key: u64,
    rank_stride: u64,
    limited_fraction: f64,
    id_delay_ms: [u64; 2],
    payment_mix: PaymentMix,
    /// `None` for uniform popularity.
    zipf: Option<Zipf<f64>>,
}

/// The finalizer of SplitMix64, which is a bijection.
fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Returns a UUIDv7 with 74 random bits.
fn sample_transfer_id(time_ms: u64, rng: &mut SmallRng) -> u128 {
    const RANDOM_MASK: u128 = 0x0fff_3fff_ffff_ffff_ffff;
    const VERSION_AND_VARIANT: u128 = 0x7000_8000_0000_0000_0000;
    u128::from(time_ms) << 80 | VERSION_AND_VARIANT | rng.random::<u128>() & RANDOM_MASK
}

impl Workload {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let load = &scenario.load;
        let zipf = Zipf::new(load.accounts as f64, load.zipf_exponent).expect("load was validated");
        Self {
            account_count: load.accounts,
            account_key: mix_bits(!scenario.seed),
            rank_stride: RANK_MULTIPLIER % load.accounts,
            limited_fraction: load.limited_account_fraction,
            id_delay_ms: load.id_delay_ms,
            payment_mix: PaymentMix::new(load),
            zipf: (load.zipf_exponent > 0.0).then_some(zipf),
        }
    }

    pub(crate) fn generate_batch(&self, description: &BatchDescription) -> Batch {
        let (mut transfers, is_altered): (Vec<_>, _) = match *description {
            BatchDescription::Accounts { first_index, count } => {
                let indexes = first_index..first_index + u64::from(count);
                return Batch::Accounts(indexes.map(|index| self.get_account(index)).collect());
            }
            BatchDescription::Transfers { seed, id_time_ms, count, is_altered } => {
                let rng = &mut SmallRng::seed_from_u64(seed);
                let sample_transfer =
                    |_| self.sample_transfer(id_time_ms - self.sample_id_delay_ms(rng), rng);
                let mut transfers = Vec::from_iter((0..count).map(sample_transfer));
                self.payment_mix.assign_roles(seed, &mut transfers);
                (transfers, is_altered)
            }
            BatchDescription::FollowUps { seed, id_time_ms, count, delay_ms } => {
                let original = BatchDescription::Transfers {
                    seed,
                    id_time_ms,
                    count: count.into(),
                    is_altered: false,
                };
                let rng = &mut SmallRng::seed_from_u64(mix_bits(seed));
                let sample_id = || sample_transfer_id(id_time_ms + u64::from(delay_ms), rng);
                (
                    self.payment_mix.list_follow_ups(
                        seed,
                        self.generate_batch(&original).get_transfers(),
                        sample_id,
                    ),
                    false,
                )
            }
            BatchDescription::OldTransfers { seed, first_time_ms, span_ms, count, is_altered } => {
                let (rng, count) = (&mut SmallRng::seed_from_u64(seed), u64::from(count));
                let offsets_ms = (0..count).map(|index| index * u64::from(span_ms) / count);
                let transfers = offsets_ms.map(|ms| self.sample_transfer(first_time_ms + ms, rng));
                (transfers.collect(), is_altered)
            }
        };
        if is_altered {
            transfers.iter_mut().step_by(2).for_each(|transfer| transfer.amount += 1);
        }
        Batch::Transfers(transfers)
    }

    /// Returns the ids of up to `count` of the most popular accounts, and of as many others.
    pub(crate) fn sample_account_ids(&self, count: u64) -> Vec<u128> {
        let count = count.min(self.account_count);
        let ranks = (0..count).flat_map(|rank| [rank, rank * self.account_count / count]);
        ranks.map(|rank| self.get_id_of_rank(rank)).collect()
    }

    pub(crate) fn sample_account_id(&self, rng: &mut SmallRng) -> u128 {
        self.get_id_of_rank(self.sample_rank(rng))
    }

    pub(super) fn sample_uniform_account_id(&self, rng: &mut SmallRng) -> u128 {
        self.get_account_id(rng.random_range(0..self.account_count))
    }

    /// Returns the accounts of the read of balances with `seed`.
    pub(crate) fn list_read_ids(&self, seed: u64) -> Vec<u128> {
        let rng = &mut SmallRng::seed_from_u64(seed);
        (0..ACCOUNTS_PER_BALANCE_READ).map(|_| self.sample_account_id(rng)).collect()
    }

    fn get_account(&self, index: u64) -> Account {
        let id = self.get_account_id(index);
        let is_limited = f64::from(id as u32) < self.limited_fraction * 2f64.powi(32);
        let flags = if is_limited { Account::DEBITS_MUST_NOT_EXCEED_CREDITS } else { 0 };
        Account { id, ledger: LEDGER, code: 1, flags, ..Account::default() }
    }

    /// The high half is a bijection of `index`, and the halves are never both zero.
    fn get_account_id(&self, index: u64) -> u128 {
        let high = mix_bits(index ^ self.account_key);
        u128::from(high) << 64 | u128::from(mix_bits(!high))
    }

    /// Popular accounts must not be neighbors in order of creation, where they would share cache
    /// lines and pages.
    fn get_id_of_rank(&self, rank: u64) -> u128 {
        self.get_account_id(rank * self.rank_stride % self.account_count)
    }

    fn sample_id_delay_ms(&self, rng: &mut SmallRng) -> u64 {
        let [min, max] = self.id_delay_ms;
        if min == max { min } else { rng.random_range(min..=max) }
    }

    fn sample_rank(&self, rng: &mut SmallRng) -> u64 {
        match self.zipf {
            Some(zipf) => (rng.sample(zipf) as u64).clamp(1, self.account_count) - 1,
            None => rng.random_range(0..self.account_count),
        }
    }

    /// Debits and credits have the same distribution, so the balance of a limited account is a
    /// random walk from zero, and it both accepts and refuses transfers.
    fn sample_transfer(&self, id_time_ms: u64, rng: &mut SmallRng) -> Transfer {
        let (debit_rank, mut credit_rank) = (self.sample_rank(rng), self.sample_rank(rng));
        if credit_rank == debit_rank {
            credit_rank = (credit_rank + 1) % self.account_count;
        }
        Transfer {
            id: sample_transfer_id(id_time_ms, rng),
            debit_account_id: self.get_id_of_rank(debit_rank),
            credit_account_id: self.get_id_of_rank(credit_rank),
            amount: rng.random_range(1..=MAX_AMOUNT),
            ledger: LEDGER,
            code: rng.random_range(1..=16),
            flags: 0,
            ..Transfer::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use super::*;

    fn create_workload(load: &str) -> Workload {
        Workload::new(&Scenario::parse(&format!("load = {{ {load} }}")).unwrap())
    }

    fn generate_transfers(workload: &Workload, count: u32) -> Vec<Transfer> {
        let description =
            BatchDescription::Transfers { seed: 1, id_time_ms: 77, count, is_altered: false };
        let batch = workload.generate_batch(&description);
        assert!(batch == workload.generate_batch(&description));
        let Batch::Transfers(transfers) = batch else { panic!("expected transfers") };
        transfers
    }

    #[test]
    fn every_account_has_one_rank_and_a_fifth_are_limited() {
        let workload = create_workload("accounts = 10_000");
        let accounts: Vec<_> = (0..10_000).map(|index| workload.get_account(index)).collect();
        let ids: HashSet<_> = accounts.iter().map(|account| account.id).collect();
        assert_eq!(ids.len(), 10_000);
        assert!(ids == (0..10_000).map(|rank| workload.get_id_of_rank(rank)).collect());
        let limited_count = accounts.iter().filter(|account| account.flags != 0).count();
        assert!((1800..2200).contains(&limited_count), "{limited_count}");
    }

    #[test]
    fn transfer_ids_are_distinct_uuids_of_version_7() {
        let transfers = generate_transfers(&create_workload("accounts = 2"), 8000);
        let ids: HashSet<_> = transfers.iter().map(|transfer| transfer.id).collect();
        assert_eq!(ids.len(), 8000);
        let varying_bits = ids.iter().fold(0, |bits, id| bits | (id ^ transfers[0].id));
        assert_eq!(varying_bits.count_ones(), 74);
        for Transfer { id, debit_account_id, credit_account_id, .. } in transfers {
            assert_eq!((id >> 80, id >> 76 & 0xf, id >> 62 & 3), (77, 7, 2));
            assert_ne!(debit_account_id, credit_account_id);
        }
    }

    #[test]
    fn id_times_cover_the_range_of_delays() {
        let transfers = generate_transfers(&create_workload("id_delay_ms = [7, 10]"), 1000);
        let times_ms: HashSet<_> = transfers.iter().map(|transfer| transfer.id >> 80).collect();
        assert_eq!(times_ms, HashSet::from([67, 68, 69, 70]));
    }

    #[test]
    fn popularity_follows_the_exponent() {
        let get_top_share = |load| {
            let mut counts = HashMap::<u128, u32>::new();
            for transfer in generate_transfers(&create_workload(load), 100_000) {
                *counts.entry(transfer.debit_account_id).or_default() += 1;
            }
            f64::from(counts.into_values().max().unwrap()) / 100_000.0
        };
        // The 1,000th harmonic number is 7.485.
        assert!((get_top_share("accounts = 1000") - 1.0 / 7.485).abs() < 0.01);
        assert!(get_top_share("accounts = 1000, zipf_exponent = 0") < 0.002);
    }
}
