//! Stores import jobs in checkpoints. A ledger that has never had one has none of these chunks.
//!
//! | Run | Suffix | Content |
//! |---|---|---|
//! | 0 | 0 | The counters, and the header of each upload |
//! | 1 | A bucket's number, and a piece's | For each job of the bucket: its name id, status, span count and spans |
//! | 2 | An upload's number, and a part's | That part, which is written once |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use vsrlog::{Bytes, Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};
use zerocopy::{FromBytes, IntoBytes};

use super::{Job, JobCounters, JobTable, Upload, UploadHeader};
use crate::ledger::checkpoint::{TableGroup, build_format_error};
use crate::wire::jobs::{JobPart, PAGE_ROW_COUNT, ResultSpan};

/// Most jobs are far smaller than a disk block, so this many share their chunks.
const BUCKET_JOB_COUNT: usize = 16;
const HEADER_RUN: usize = 0;
const JOB_RUN: usize = 1;
const PART_RUN: usize = 2;

fn compose_key(run: usize, high: u64, low: u32) -> u128 {
    TableGroup::Jobs.get_group(0).compose_key(run, u128::from(high) << 32 | u128::from(low))
}

fn get_keys(run: usize, high: u64) -> std::ops::RangeInclusive<u128> {
    compose_key(run, high, 0)..=compose_key(run, high, u32::MAX)
}

pub(in crate::ledger) struct JobSnapshot {
    counters: JobCounters,
    uploads: Vec<Upload>,
    /// The jobs of each bucket that has changed.
    buckets: Vec<(u64, Vec<Arc<Job>>)>,
}

impl JobSnapshot {
    pub(in crate::ledger) fn write_chunks(
        &self,
        writer: &mut CheckpointWriter<'_>,
    ) -> Result<(), CheckpointError> {
        let previous = writer.get_previous();
        if self.counters.upload_count > 0 {
            let headers = Vec::from_iter(self.uploads.iter().map(|upload| upload.header));
            let bytes = [self.counters.as_bytes(), headers.as_bytes()].concat();
            writer.write_chunk(compose_key(HEADER_RUN, 0, 0), &bytes)?;
        }
        for (number, jobs) in &self.buckets {
            previous
                .iter_chunks(get_keys(JOB_RUN, *number))
                .for_each(|(key, _)| writer.remove_chunk(key));
            let mut bytes = Vec::new();
            jobs.iter().for_each(|job| job.encode_job(&mut bytes));
            for (index, piece) in (0..).zip(bytes.chunks(MAX_CHUNK_SIZE)) {
                writer.write_chunk(compose_key(JOB_RUN, *number, index), piece)?;
            }
        }
        let mut new_parts = BTreeMap::from_iter(self.uploads.iter().flat_map(|upload| {
            let UploadHeader { number, first_part_number, .. } = upload.header;
            (first_part_number..)
                .map(move |index| compose_key(PART_RUN, number, index))
                .zip(&upload.parts)
        }));
        for (key, _) in
            previous.iter_chunks(TableGroup::Jobs.get_group(0).get_run_keys(PART_RUN, 0))
        {
            if new_parts.remove(&key).is_none() {
                writer.remove_chunk(key);
            }
        }
        new_parts
            .into_iter()
            .try_for_each(|(key, part)| writer.write_pinned_chunk(key, part.clone()))
    }
}

fn split_value<T: FromBytes>(bytes: &mut &[u8]) -> Option<T> {
    let (value, rest) = T::read_from_prefix(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

impl Job {
    fn encode_job(&self, bytes: &mut Vec<u8>) {
        bytes.extend(
            [self.name_id.as_bytes(), self.status.as_bytes(), self.count_spans().as_bytes()]
                .concat(),
        );
        self.pages.values().for_each(|spans| bytes.extend(spans.as_bytes()));
    }

    fn split_job(bytes: &mut &[u8]) -> Option<Self> {
        let (name_id, status) = (split_value(bytes)?, split_value(bytes)?);
        let span_count: u64 = split_value(bytes)?;
        let spans =
            (0..span_count).map(|_| split_value(bytes)).collect::<Option<Vec<ResultSpan>>>()?;
        let get_page = |span: &ResultSpan| span.first_index / PAGE_ROW_COUNT;
        let pages = spans.chunk_by(|span, next| get_page(span) == get_page(next));
        Some(Self {
            name_id,
            status,
            pages: pages.map(|spans| (get_page(&spans[0]), spans.into())).collect(),
        })
    }
}

impl JobTable {
    /// Returns the uploads, and the changes of the jobs since the previous capture.
    pub(in crate::ledger) fn capture_changes(&mut self) -> JobSnapshot {
        let changed_numbers = std::mem::take(&mut self.changed_numbers).into_iter();
        let numbers = BTreeSet::from_iter(changed_numbers.map(|number| number / BUCKET_JOB_COUNT));
        let capture_bucket = |number: usize| {
            let jobs = self.jobs[number * BUCKET_JOB_COUNT..].iter().take(BUCKET_JOB_COUNT);
            (number as u64, jobs.cloned().collect())
        };
        JobSnapshot {
            counters: self.counters,
            uploads: self.uploads.iter().cloned().collect(),
            buckets: numbers.into_iter().map(capture_bucket).collect(),
        }
    }

    pub(in crate::ledger) fn read_from(checkpoint: &Checkpoint) -> Result<Self, CheckpointError> {
        let read_pieces = |run, number| {
            let pieces = checkpoint
                .iter_chunks(get_keys(run, number))
                .map(|(key, _)| checkpoint.read_chunk(key));
            pieces.collect::<Result<Vec<_>, _>>().map(|pieces| pieces.concat())
        };
        let mut table = Self::default();
        for number in 0.. {
            let bucket = read_pieces(JOB_RUN, number)?;
            let mut bytes = &bucket[..];
            if bytes.is_empty() {
                break;
            }
            while !bytes.is_empty() {
                let job = Job::split_job(&mut bytes);
                table.append_job(
                    job.ok_or_else(|| build_format_error(compose_key(JOB_RUN, number, 0)))?,
                );
            }
        }
        let headers = read_pieces(HEADER_RUN, 0)?;
        let mut bytes = &headers[..];
        table.counters = split_value(&mut bytes).unwrap_or_default();
        while let Some(header) = split_value::<UploadHeader>(&mut bytes) {
            let mut upload = Upload::new(header);
            for (key, _) in checkpoint.iter_chunks(get_keys(PART_RUN, header.number)) {
                let part: Bytes = checkpoint.read_pinned_chunk(key)?;
                JobPart::decode(&part).map_err(|_| build_format_error(key))?;
                upload.append_part(part);
            }
            table.uploads.push_back(upload);
        }
        bytes
            .is_empty()
            .then_some(table)
            .ok_or_else(|| build_format_error(compose_key(HEADER_RUN, 0, 0)))
    }
}
