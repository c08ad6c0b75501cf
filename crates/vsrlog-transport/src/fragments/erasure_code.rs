//! The Reed-Solomon code of [coded fragments](super::coded).

use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};

use reed_solomon_simd::Error;
use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};
use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};

static HAS_TABLES: AtomicBool = AtomicBool::new(false);

/// Computes the library's tables of 8 MiB, which takes about as long as the timeout of an active primary.
pub fn compute_tables() {
    DefaultEngine::new();
    HAS_TABLES.store(true, Ordering::Release);
}

/// Returns whether the tables exist. The first call starts a thread that computes them.
pub(crate) fn poll_tables() -> bool {
    static START: Once = Once::new();
    START.call_once(|| {
        let builder = std::thread::Builder::new().name("vsrlog-tables".to_owned());
        if let Err(error) = builder.spawn(compute_tables) {
            tracing::warn!(%error, "cannot start a thread, so lost packets are only retransmitted");
        }
    });
    HAS_TABLES.load(Ordering::Acquire)
}

/// The library's engine, with a direct evaluation of the error locator. The library transforms all 65,536 field
/// elements for that, which takes ten times as long as the rest of decoding a packet.
struct SmallCodeEngine(DefaultEngine);

impl Engine for SmallCodeEngine {
    fn fft(
        &self,
        data: &mut ShardsRefMut<'_>,
        start: usize,
        size: usize,
        used: usize,
        skew: usize,
    ) {
        self.0.fft(data, start, size, used, skew);
    }

    fn ifft(
        &self,
        data: &mut ShardsRefMut<'_>,
        start: usize,
        size: usize,
        used: usize,
        skew: usize,
    ) {
        self.0.ifft(data, start, size, used, skew);
    }

    fn mul(&self, shard: &mut [[u8; 64]], logarithm: GfElement) {
        self.0.mul(shard, logarithm);
    }

    /// Replaces the first `shard_count` flags of `erasures` by the logarithms of the locator's values. The decoder
    /// of the high rate reads no others.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], shard_count: usize) {
        let logarithms = &tables::get_exp_log().log;
        let erased: Vec<usize> = (0..shard_count).filter(|&index| erasures[index] != 0).collect();
        for (index, value) in erasures[..shard_count].iter_mut().enumerate() {
            let others = erased.iter().filter(|&&other| other != index);
            let sum: u32 = others.map(|other| u32::from(logarithms[index ^ other])).sum();
            *value = (sum % u32::from(GF_MODULUS)) as GfElement;
        }
    }
}

/// Passes the `recovery_count` recovery shards of `data` to `emit_shard`. `data` consists of whole shards.
pub(super) fn encode_shards(
    data: &[u8],
    shard_size: usize,
    recovery_count: usize,
    emit_shard: impl FnMut(&[u8]),
) -> Result<(), Error> {
    let (data_count, engine) = (data.len() / shard_size, DefaultEngine::new());
    let mut encoder = HighRateEncoder::new(data_count, recovery_count, shard_size, engine, None)?;
    data.chunks(shard_size).try_for_each(|shard| encoder.add_original_shard(shard))?;
    encoder.encode()?.recovery_iter().for_each(emit_shard);
    Ok(())
}

/// Restores the missing ones of the first `data_count` of `shards`. `received_mask` has a bit for each valid shard.
pub(super) fn restore_shards(
    shards: &mut [u8],
    shard_size: usize,
    data_count: usize,
    received_mask: u32,
) -> Result<(), Error> {
    let recovery_count = shards.len() / shard_size - data_count;
    let engine = SmallCodeEngine(DefaultEngine::new());
    let mut decoder = HighRateDecoder::new(data_count, recovery_count, shard_size, engine, None)?;
    for (index, shard) in shards.chunks(shard_size).enumerate() {
        match index.checked_sub(data_count) {
            _ if received_mask & 1 << index == 0 => {}
            None => decoder.add_original_shard(index, shard)?,
            Some(index) => decoder.add_recovery_shard(index, shard)?,
        }
    }
    for (index, shard) in decoder.decode()?.restored_original_iter() {
        shards[index * shard_size..][..shard_size].copy_from_slice(shard);
    }
    Ok(())
}
