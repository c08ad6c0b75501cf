//! Buffers for message bodies whose pages are already mapped.
//!
//! A replica retains the bodies that it receives, so its heap grows until its log cache is full.
//! In a virtual machine the first touch of a huge page can take 10 ms. A background thread
//! therefore allocates and touches a few spare buffers of each size class that is in use.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{hint, mem};

use crate::error::TransportError;
use crate::{CoreRole, PoolOptions, ThreadClass, ThreadPool};

const POOLED_SIZES: RangeInclusive<usize> = 2 << 10..=2 << 20;
const PAGE_SIZE: usize = 4096;

#[derive(Default)]
struct SizeClass {
    spares: Vec<Vec<u8>>,
    is_refilling: bool,
}

/// Keyed by capacity. All classes together hold at most about 80 MiB.
type SizeClasses = Mutex<HashMap<usize, SizeClass>>;

#[derive(Clone)]
pub(crate) struct BodyPool {
    classes: Arc<SizeClasses>,
    /// It has at most one task for each capacity.
    refills: Arc<ThreadPool>,
}

impl BodyPool {
    pub(crate) fn start() -> Result<Self, TransportError> {
        let options = PoolOptions::new("net-prefault", ThreadClass::Compute, 1)
            .mark_optional()
            .with_core_roles(|_| CoreRole::Background);
        let refills = Arc::new(ThreadPool::new(options).map_err(TransportError::Thread)?);
        Ok(Self { classes: Arc::default(), refills })
    }

    /// Returns an empty buffer with room for `size` bytes and at most a quarter more. Never waits
    /// for the background thread.
    pub(crate) fn allocate_buffer(&self, size: usize) -> Vec<u8> {
        if !POOLED_SIZES.contains(&size) {
            return Vec::with_capacity(size);
        }
        let capacity = size.next_multiple_of(size.next_power_of_two() / 8);
        let mut classes = lock_classes(&self.classes);
        let class = classes.entry(capacity).or_default();
        let spare = class.spares.pop();
        let needs_refill = class.spares.len() <= get_spare_count(capacity) / 2
            && !mem::replace(&mut class.is_refilling, true);
        drop(classes);
        if needs_refill {
            let classes = Arc::clone(&self.classes);
            self.refills.queue_task(move || refill_class(&classes, capacity));
        }
        spare.unwrap_or_else(|| Vec::with_capacity(size))
    }
}

fn get_spare_count(capacity: usize) -> usize {
    ((2 << 20) / capacity).clamp(4, 32)
}

fn refill_class(classes: &SizeClasses, capacity: usize) {
    loop {
        let mut buffer = Vec::with_capacity(capacity);
        for page in buffer.spare_capacity_mut().chunks_mut(PAGE_SIZE) {
            page[0].write(0);
            page[page.len() - 1].write(0);
        }
        let buffer = hint::black_box(buffer);
        let mut classes = lock_classes(classes);
        let class = classes.entry(capacity).or_default();
        class.spares.push(buffer);
        if class.spares.len() >= get_spare_count(capacity) {
            class.is_refilling = false;
            return;
        }
    }
}

fn lock_classes(classes: &SizeClasses) -> MutexGuard<'_, HashMap<usize, SizeClass>> {
    classes.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_are_empty_and_at_most_a_quarter_too_large() {
        let pool = BodyPool::start().unwrap();
        for size in [0, 64, 2048, 2049, 65_537, 512_096, 2 << 20, (2 << 20) + 1] {
            for _ in 0..100 {
                let buffer = pool.allocate_buffer(size);
                assert!(buffer.is_empty() && (size..=size + size / 4).contains(&buffer.capacity()));
                std::thread::yield_now();
            }
        }
    }
}
