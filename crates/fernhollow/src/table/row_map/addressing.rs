//! The page and bucket of an id, by linear hashing with partial expansions (Larson, 1980).
//!
//! Pages form *groups* of 4 to 7, and the groups take turns to receive one more page; a group of 8
//! becomes two groups. No page is on average more than a quarter fuller than another, so the table
//! stays dense, and no insertion rehashes more than one group.

use std::hint::select_unpredictable;

use super::page::{Home, PAGE_BUCKETS};
use crate::table::IdHasher;

pub(super) const MIN_GROUP_PAGES: usize = 4;

/// A division of the pages into groups. Page `p` of group `g` has the index `p * group_count + g`.
#[derive(Clone, Copy)]
struct GroupLayout {
    /// A power of two.
    group_count: u32,
    pages_per_group: u32,
}

impl GroupLayout {
    /// Returns the layout once every group has one more page.
    fn expand_groups(self) -> Self {
        match self.pages_per_group + 1 {
            pages if pages < 2 * MIN_GROUP_PAGES as u32 => Self { pages_per_group: pages, ..self },
            pages => Self { group_count: 2 * self.group_count, pages_per_group: pages / 2 },
        }
    }
}

/// Maps an id to its home. It is a function of the hash key and the page count.
pub(super) struct Addressing {
    hasher: IdHasher,
    layout: GroupLayout,
    /// Applies to the first `expanded_group_count` groups of `layout`.
    next_layout: GroupLayout,
    expanded_group_count: u32,
}

impl Addressing {
    /// Creates the addressing of one group, under a random hash key.
    pub(super) fn new() -> Self {
        let layout = GroupLayout { group_count: 1, pages_per_group: MIN_GROUP_PAGES as u32 };
        let next_layout = layout.expand_groups();
        Self { hasher: IdHasher::new(), layout, next_layout, expanded_group_count: 0 }
    }

    /// Yields the indexes of the pages whose rows move when the page count grows by one.
    pub(super) fn iter_next_group_pages(&self) -> impl Iterator<Item = u32> + use<> {
        let Self { layout, expanded_group_count, .. } = *self;
        (0..layout.pages_per_group)
            .map(move |page| page * layout.group_count + expanded_group_count)
    }

    pub(super) fn set_page_count(&mut self, page_count: usize) {
        let group_count = 1 << (page_count / MIN_GROUP_PAGES).ilog2();
        let page_count = page_count as u32;
        self.layout = GroupLayout { group_count, pages_per_group: page_count / group_count };
        self.next_layout = self.layout.expand_groups();
        self.expanded_group_count = page_count % group_count;
    }

    /// From the lowest bit, a hash has 28 bits for the group, 12 for the page, 8 for the bucket, and
    /// the tag.
    #[inline(always)]
    pub(super) fn compute_home(&self, id: u128) -> Home {
        let hash = self.hasher.compute_wide_hash(id);
        let is_expanded = hash as u32 & (self.layout.group_count - 1) < self.expanded_group_count;
        let GroupLayout { group_count, pages_per_group } =
            select_unpredictable(is_expanded, self.next_layout, self.layout);
        let group_page = (((hash >> 28) as u32 & 0xfff) * pages_per_group) >> 12;
        Home {
            page_index: group_page * group_count + (hash as u32 & (group_count - 1)),
            bucket_index: (u16::from((hash >> 40) as u8) * PAGE_BUCKETS as u16) >> 8,
            tag: (hash >> 48) as u16,
        }
    }
}
