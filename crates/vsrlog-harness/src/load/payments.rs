//! Which transfers of a batch open holds or have references, and the one later batch that follows up on them.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::records::Transfer;
use crate::scenario::Load;

const HOLD_TIMEOUT_S: u32 = 30;
/// The other holds expire.
const RELEASED_FRACTION: f64 = 0.9;
const RESENT_FRACTION: f64 = 0.001;

/// What follows a transfer.
#[derive(Clone, Copy, PartialEq)]
enum FollowUp {
    WholePost,
    PartialPost,
    Void,
    /// The same payment with a new id, which its reference makes fail.
    Resending,
}

#[derive(Clone, Copy)]
struct Role {
    is_hold: bool,
    reference: u128,
    follow_up: Option<FollowUp>,
}

/// The probabilities for a transfer of an original batch.
#[derive(Clone, Copy, Debug)]
pub(super) struct PaymentMix {
    /// The part of all transfers that is in original batches.
    pub(super) original_fraction: f64,
    hold_probability: f64,
    reference_probability: f64,
}

impl PaymentMix {
    pub(super) fn new(load: &Load) -> Self {
        let original_fraction = 1.0
            - RELEASED_FRACTION * load.hold_fraction
            - RESENT_FRACTION * load.reference_fraction;
        let [hold_probability, reference_probability] =
            [load.hold_fraction, load.reference_fraction]
                .map(|fraction| (fraction / original_fraction).min(1.0));
        Self { original_fraction, hold_probability, reference_probability }
    }

    /// Yields the role of each transfer of the batch with `seed`, or nothing if all are plain.
    fn iter_roles(self, seed: u64) -> impl Iterator<Item = Role> {
        let mut rng = SmallRng::seed_from_u64(!seed);
        let sample_role = move || {
            let (is_hold, has_reference) = (
                rng.random_bool(self.hold_probability),
                rng.random_bool(self.reference_probability),
            );
            let follow_up = match rng.random::<f64>() {
                // The rate of resendings is that of all references, but only plain payments are resent.
                sample if !is_hold => (has_reference
                    && sample * (1.0 - self.hold_probability) < RESENT_FRACTION)
                    .then_some(FollowUp::Resending),
                ..0.4 => Some(FollowUp::WholePost),
                ..0.8 => Some(FollowUp::PartialPost),
                ..RELEASED_FRACTION => Some(FollowUp::Void),
                _ => None,
            };
            Role {
                is_hold,
                reference: if has_reference { rng.random_range(1..=u128::MAX) } else { 0 },
                follow_up,
            }
        };
        (self.original_fraction < 1.0)
            .then(|| std::iter::repeat_with(sample_role))
            .into_iter()
            .flatten()
    }

    /// Returns the size of the follow-up of the batch with `seed` and `transfer_count`.
    pub(super) fn count_follow_ups(self, seed: u64, transfer_count: u32) -> u32 {
        self.iter_roles(seed)
            .take(transfer_count as usize)
            .filter(|role| role.follow_up.is_some())
            .count() as u32
    }

    /// Adds the holds and references to the plain `transfers` of the batch with `seed`.
    pub(super) fn assign_roles(self, seed: u64, transfers: &mut [Transfer]) {
        for (transfer, role) in transfers.iter_mut().zip(self.iter_roles(seed)) {
            if role.is_hold {
                (transfer.flags, transfer.timeout_s) = (Transfer::PENDING, HOLD_TIMEOUT_S);
            }
            if role.reference != 0 {
                (transfer.flags, transfer.reference) =
                    (transfer.flags | Transfer::UNIQUE_REFERENCE, role.reference);
            }
        }
    }

    /// Returns the follow-up of `originals`. A post or a void has all fields of its hold, as an export shows it.
    pub(super) fn list_follow_ups(
        self,
        seed: u64,
        originals: &[Transfer],
        mut sample_id: impl FnMut() -> u128,
    ) -> Vec<Transfer> {
        let create_follow_up = |(&original, role): (&Transfer, Role)| {
            let (flags, amount) = match role.follow_up? {
                FollowUp::WholePost => (Transfer::POST_PENDING, original.amount),
                FollowUp::PartialPost => (Transfer::POST_PENDING, original.amount / 2),
                FollowUp::Void => (Transfer::VOID_PENDING, 0),
                FollowUp::Resending => return Some(Transfer { id: sample_id(), ..original }),
            };
            Some(Transfer {
                id: sample_id(),
                flags,
                amount,
                pending_id: original.id,
                reference: 0,
                timeout_s: 0,
                ..original
            })
        };
        originals.iter().zip(self.iter_roles(seed)).filter_map(create_follow_up).collect()
    }
}

#[cfg(test)]
mod tests {
    use crate::load::{Schedule, Workload};
    use crate::records::Transfer;
    use crate::scenario::Scenario;

    #[test]
    fn steady_load_has_the_rate_and_the_fractions_of_its_scenario() {
        let text = "duration_s = 100\n[load]\ntransfers_per_s = 5000\nbatch_sizes = [[1, 99, 1]]\nhold_fraction = 0.2\nreference_fraction = 0.3";
        let scenario = Scenario::parse(text).unwrap();
        let (workload, mut transfers) = (Workload::new(&scenario), Vec::new());
        for arrival in
            Schedule::new(&scenario, 0, 1).filter(|arrival| arrival.intended.as_secs() >= 25)
        {
            let batch = workload
                .generate_batch(&arrival.describe_batch(arrival.created.as_millis() as u64));
            assert_eq!(batch.count_items(), arrival.transfer_count as usize);
            transfers.extend_from_slice(batch.get_transfers());
        }
        for (flag, fraction) in [
            (0, 1.0),
            (Transfer::PENDING, 0.2),
            (Transfer::POST_PENDING, 0.16),
            (Transfer::VOID_PENDING, 0.02),
            (Transfer::UNIQUE_REFERENCE, 0.3),
        ] {
            let count = transfers.iter().filter(|transfer| transfer.flags & flag == flag).count();
            assert!(
                (count as f64 / (80.0 * 5000.0 * fraction) - 1.0).abs() < 0.05,
                "{count} have flag {flag}"
            );
        }
    }
}
