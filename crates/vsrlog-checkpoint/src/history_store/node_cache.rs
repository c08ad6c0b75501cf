//! A bounded cache of decoded nodes. Nodes are immutable, so all checkpoints of a replica share it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::index::Item;
use super::segment::SegmentId;

/// A full node takes 12 KiB, so both generations take at most 6 MiB.
const GENERATION_NODE_COUNT: usize = 256;

type Generation = BTreeMap<(SegmentId, u32), Arc<[Item]>>;

/// When the young generation is full, it replaces the old one. A use makes a node young again.
#[derive(Default)]
pub(crate) struct NodeCache {
    generations: Mutex<[Generation; 2]>,
}

impl NodeCache {
    pub(super) fn find_node(&self, item: &Item) -> Option<Arc<[Item]>> {
        let key = (item.segment, item.offset);
        let node = {
            let [young, old] = &mut *self.lock_generations();
            if let Some(node) = young.get(&key) {
                return Some(Arc::clone(node));
            }
            old.remove(&key)?
        };
        self.insert_node(item, Arc::clone(&node));
        Some(node)
    }

    pub(super) fn insert_node(&self, item: &Item, node: Arc<[Item]>) {
        let [young, old] = &mut *self.lock_generations();
        if young.len() >= GENERATION_NODE_COUNT {
            *old = std::mem::take(young);
        }
        young.insert((item.segment, item.offset), node);
    }

    fn lock_generations(&self) -> MutexGuard<'_, [Generation; 2]> {
        self.generations.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
