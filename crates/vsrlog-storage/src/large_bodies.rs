//! Finds the bodies of the log's large entries in the content of a segment of the history.
//!
//! A state machine that stores requests as they are, as the plain log does, would write each byte twice. The writer of the log
//! therefore records where each large body is, and a segment that mostly consists of such bodies is stored as a
//! [map](crate::segment_map) of them. The client's checksum of a body proves a match, so nothing depends on the state machine,
//! and the search reads no file. `journal/write-once.md` has the alternatives.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use foldhash::HashMap;
use vsrlog_format::entry::{Entry, EntryHeader};
use vsrlog_format::types::{Checksum, OpNumber};

use crate::record::RECORD_HEADER_SIZE;
use crate::segment::Position;
use crate::stamp::Layout;

/// The record of a smaller body has so much padding that a copy in the history takes less space.
const MIN_BODY_SIZE: usize = 16 << 10;
/// The start of a body, which need not be in the history: a request's own header.
const PREFIX_SIZE: usize = 64;
/// The bytes after the prefix by which a body is recognized. Fewer may be the same in all records of an application.
const ANCHOR_SIZE: usize = 4 << 10;
/// Repetitive content passes the filter at many offsets. For each byte of the content, so many are hashed in vain at most.
const MAX_HASHED_MULTIPLE: usize = 32;
/// The size in bits of the filter that precedes the table of anchors.
const FILTER_BITS: u32 = 20;
/// The bodies with one anchor that are compared at one offset.
const MAX_CANDIDATE_COUNT: usize = 4;
/// A segment must use at least this share of the size of a file, because it keeps whole files.
const MIN_FILE_SHARE_DIVISOR: usize = 16;
/// Fewer bytes do not repay the syncs of the links.
pub(crate) const MIN_MATCHED_SIZE: usize = 4 << 20;

#[derive(Clone)]
struct LargeBody {
    /// The offset of the byte after the prefix in its file, without stamps.
    offset: u32,
    /// Without the prefix.
    size: u32,
    checksum: Checksum,
    prefix: [u8; PREFIX_SIZE],
    anchor_checksum: Checksum,
    filter_index: u32,
}

/// The large bodies in one file of the log.
#[derive(Clone)]
struct LogFile {
    segment: u32,
    /// Without stamps.
    content_size: usize,
    last_op: OpNumber,
    bodies: Vec<LargeBody>,
}

/// A range of a segment's content that a file of the log has too.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct BodyMatch {
    pub(crate) content_offset: usize,
    pub(crate) size: usize,
    /// The number of the file.
    pub(crate) segment: u32,
    /// The offset in that file, without stamps.
    pub(crate) log_offset: usize,
}

/// The large bodies that this boot has synced, and that no saved checkpoint covers. It is never locked during I/O.
#[derive(Default)]
pub(crate) struct LargeBodies(Mutex<VecDeque<Arc<LogFile>>>);

impl LargeBodies {
    fn lock_files(&self) -> MutexGuard<'_, VecDeque<Arc<LogFile>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Adds the `entries` of the synced record at `position`, whose file has `block_count` blocks.
    pub(crate) fn add_record(&self, position: Position, block_count: u32, entries: &[&Entry]) {
        let block_size = Layout::Stamped.get_block_content_size();
        let mut end = position.block as usize * block_size + RECORD_HEADER_SIZE;
        for entry in entries {
            let (EntryHeader { op, body_checksum, .. }, body) =
                (entry.get_header(), entry.get_body());
            end += entry.get_encoded_size();
            if body.len() < MIN_BODY_SIZE {
                continue;
            }
            let (&prefix, suffix) = body.split_first_chunk().expect("the body is large");
            let (segment, mut files) = (position.segment, self.lock_files());
            if files.back().is_none_or(|file| file.segment != segment) {
                let content_size = block_count as usize * block_size;
                files.push_back(Arc::new(LogFile {
                    segment,
                    content_size,
                    last_op: *op,
                    bodies: Vec::new(),
                }));
            }
            let file = Arc::make_mut(files.back_mut().expect("a file was added"));
            file.last_op = file.last_op.max(*op);
            file.bodies.push(LargeBody {
                offset: (end - suffix.len()) as u32,
                size: suffix.len() as u32,
                checksum: *body_checksum,
                prefix,
                anchor_checksum: Checksum::compute(&suffix[..ANCHOR_SIZE]),
                filter_index: compute_filter_index(suffix) as u32,
            });
        }
    }

    /// Removes the files before `first_segment`, and those that have no large body after `checkpoint_op`. It must precede
    /// the release of those files for recycling.
    pub(crate) fn remove_files(&self, first_segment: u32, checkpoint_op: OpNumber) {
        self.lock_files()
            .retain(|file| file.segment >= first_segment && file.last_op > checkpoint_op);
    }

    /// Returns whether the file `segment` has not been removed, and has therefore not been recycled.
    pub(crate) fn contains_file(&self, segment: u32) -> bool {
        self.lock_files().iter().any(|file| file.segment == segment)
    }

    /// Returns whether large bodies fill at least half of the files `segments`. The rest of a file that is still being written
    /// counts as unused, because it may never receive another large body.
    pub(crate) fn are_files_half_full(&self, segments: &[u32]) -> bool {
        let (mut body_size, mut file_size) = (0, 0);
        for file in self.lock_files().iter().filter(|file| segments.contains(&file.segment)) {
            body_size += file.bodies.iter().map(|body| body.size as usize).sum::<usize>();
            file_size += file.content_size;
        }
        2 * body_size >= file_size
    }

    /// Returns the bodies in `content`, in its order, or none unless they repay the files that they would keep.
    ///
    /// The search ends once the bytes without a match exceed the others by `max_unmatched_size`.
    pub(crate) fn find_matches(&self, content: &[u8], max_unmatched_size: usize) -> Vec<BodyMatch> {
        let files = Vec::from_iter(self.lock_files().iter().cloned());
        let Some(max_file_size) = files.iter().map(|file| file.content_size).max() else {
            return Vec::new();
        };
        let min_matched_size =
            (max_file_size / MIN_FILE_SHARE_DIVISOR).max(content.len() / 2).max(MIN_MATCHED_SIZE);
        if content.len() < min_matched_size {
            return Vec::new();
        }
        let matches = AnchorTable::new(&files).search_content(content, max_unmatched_size);
        let matched_size: usize = matches.iter().map(|body| body.size).sum();
        let locate_in_log = |body: &BodyMatch| {
            let earlier_files = files.iter().take_while(|file| file.segment < body.segment);
            earlier_files.map(|file| file.content_size).sum::<usize>() + body.log_offset
        };
        let start = matches.iter().map(locate_in_log).min().unwrap_or(0);
        let end = matches.iter().map(|body| locate_in_log(body) + body.size).max().unwrap_or(0);
        // Otherwise the files would mostly hold other entries, or padding.
        let is_dense = 4 * matched_size >= 3 * (end - start);
        if matched_size >= min_matched_size && is_dense { matches } else { Vec::new() }
    }
}

/// The bodies of some files by the checksums of their anchors.
struct AnchorTable<'a> {
    /// A bit for the hash of the first word of each anchor.
    filter: Vec<u64>,
    /// In the order of the log. A match removes its body and the earlier ones.
    bodies: HashMap<[u8; 16], VecDeque<(u32, &'a LargeBody)>>,
    /// The bytes that may still be hashed without a match.
    hash_budget: usize,
}

#[inline(always)]
fn compute_filter_index(anchor: &[u8]) -> usize {
    let word = u64::from_le_bytes(*anchor.first_chunk().expect("an anchor has a word"));
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - FILTER_BITS)) as usize
}

impl<'a> AnchorTable<'a> {
    fn new(files: &'a [Arc<LogFile>]) -> Self {
        let (mut filter, mut bodies) =
            (vec![0; (1 << FILTER_BITS) / 64], HashMap::<_, VecDeque<_>>::default());
        for file in files {
            for body in &file.bodies {
                filter[body.filter_index as usize / 64] |= 1 << (body.filter_index % 64);
                bodies.entry(body.anchor_checksum.0).or_default().push_back((file.segment, body));
            }
        }
        Self { filter, bodies, hash_budget: 0 }
    }

    fn search_content(mut self, content: &[u8], max_unmatched_size: usize) -> Vec<BodyMatch> {
        let (mut matches, mut offset, mut end) = (Vec::new(), 0, max_unmatched_size);
        self.hash_budget = MAX_HASHED_MULTIPLE * max_unmatched_size;
        while offset < end && offset + ANCHOR_SIZE <= content.len() && self.hash_budget > 0 {
            let index = compute_filter_index(&content[offset..]);
            let body = match self.filter[index / 64] >> (index % 64) & 1 {
                0 => None,
                _ => self.take_body(&content[offset..]),
            };
            let Some((segment, &LargeBody { offset: log_offset, size, .. })) = body else {
                offset += 1;
                continue;
            };
            let (size, log_offset) = (size as usize, log_offset as usize);
            matches.push(BodyMatch { content_offset: offset, size, segment, log_offset });
            (offset, end) = (offset + size, end + 2 * size);
            self.hash_budget += MAX_HASHED_MULTIPLE * size;
        }
        matches
    }

    /// Removes and returns a body with which `content` starts.
    #[inline(never)]
    fn take_body(&mut self, content: &[u8]) -> Option<(u32, &'a LargeBody)> {
        self.hash_budget = self.hash_budget.saturating_sub(ANCHOR_SIZE);
        let candidates = self.bodies.get_mut(&Checksum::compute(&content[..ANCHOR_SIZE]).0)?;
        let index = candidates.iter().take(MAX_CANDIDATE_COUNT).position(|(_, body)| {
            content.get(..body.size as usize).is_some_and(|suffix| {
                self.hash_budget = self.hash_budget.saturating_sub(suffix.len());
                Checksum::compute_joined(&[&body.prefix, suffix]) == body.checksum
            })
        })?;
        candidates.drain(..=index).next_back()
    }
}
