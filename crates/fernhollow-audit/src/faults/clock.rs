//! Faults of the replicas' wall clocks, within what log time is promised to survive: one clock may show
//! anything, and all of them may be off by less than the checker's tolerance.

use anyhow::Result;
use fastrand::Rng;

use super::{Fault, Scheduler};

pub(super) const FAULTS: &[Fault] =
    &[("wrong clock", set_wrong_clock), ("skewed clocks", skew_all_clocks)];

const WRONG_OFFSETS_S: [i64; 5] = [2, 90, 3_600, 86_400, 365 * 86_400];
/// A restart of all replicas starts log time from these clocks.
const MAX_SKEW_S: i64 = 15;

fn set_wrong_clock(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let offset_s = WRONG_OFFSETS_S[rng.usize(..WRONG_OFFSETS_S.len())];
    let offset =
        (scheduler.sample_target(rng).id.to_index(), if rng.bool() { offset_s } else { -offset_s });
    hold_offsets(scheduler, rng, &[offset])
}

fn skew_all_clocks(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let sample_offset = |index| (index, rng.i64(-MAX_SKEW_S..=MAX_SKEW_S));
    let offsets: Vec<_> = (0..scheduler.replicas.len()).map(sample_offset).collect();
    hold_offsets(scheduler, rng, &offsets)
}

/// `offsets` has the index of a replica and its offset in seconds.
fn hold_offsets(scheduler: &Scheduler, rng: &mut Rng, offsets: &[(usize, i64)]) -> Result<()> {
    for &(index, offset_s) in offsets {
        scheduler.clocks[index].set_offset(offset_s)?;
    }
    let description =
        format_args!("these replicas' clocks are ahead by so many seconds: {offsets:?}");
    scheduler.hold_fault(rng, description)?;
    Ok(offsets.iter().try_for_each(|&(index, _)| scheduler.clocks[index].set_offset(0))?)
}
