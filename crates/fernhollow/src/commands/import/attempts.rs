//! The attempts of a named import. An *attempt* is one execution of the command that has rows to submit.
//!
//! Accounts are permanent, and only one client can create each. So three *marker* accounts record an attempt:
//!
//! | Key | `code` | `user_data` |
//! |---|---|---|
//! | The attempt's number | Its [`ImportKind`] | The hash of the file's rows |
//! | `NUMBER.time` | 1 if its batches have a guard | The time of its transfer ids |
//! | `NUMBER.TIME` | 0 | The file's row count, and the checksum of its ignored cells |
//!
//! The first marker of an attempt fences the previous attempt, whose [`TransferGuard`] forbids that account. From then
//! on, an unused id of the previous attempt stays unused, whatever the clocks do.
//!
//! An attempt of release 0.2.0 has only the first marker, with its options and the time of its ids.

use std::ops::Range;

use anyhow::{Context, ensure};
use fernhollow::wire::ReplyError;
use fernhollow::{
    Account, AccountResult, LedgerClient, LedgerError, Refusal, Transfer, TransferGuard,
    WriteBatch, compose_transfer_id,
};

use super::values::compute_hash;

/// The ledger of the marker accounts.
pub(super) const MARKER_LEDGER: u32 = u32::MAX;
pub(super) const SUPERSEDED_MESSAGE: &str =
    "a later import with this --name has taken over, or a restore has discarded this one";
/// The version and the variant of a UUIDv7, and the other bits below its time.
const ID_MARK: u128 = 0x7000_8000_0000_0000_0000;
const ID_HASH_MASK: u128 = 0x0fff_3fff_ffff_ffff_ffff;

/// Release 0.2.0 reads the low byte of these codes as `--decimals 255`, and therefore refuses to repeat the import.
#[derive(Clone, Copy, PartialEq)]
#[repr(u16)]
pub(super) enum ImportKind {
    /// The key of a row is its index in the file, so the ids of an attempt can be listed without its file.
    Transfers = 0x00ff,
    /// The key of a row is the hash of its account.
    Balances = 0x01ff,
}

/// What an attempt records of its file.
#[derive(Clone, Copy)]
pub(super) struct FileSummary {
    pub(super) kind: ImportKind,
    pub(super) rows_hash: u64,
    pub(super) row_count: u32,
    pub(super) ignored_checksum: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Attempt {
    marker_id: u128,
    pub(super) time_ms: u64,
    /// It is `None` for release 0.2.0, whose key for a transfer is the hash of its fields plus its ordinal among equal rows.
    pub(super) file: Option<FileSummary>,
    /// It is `None` if the attempt began before the cluster had activated version 2 of the ledger.
    pub(super) guard: Option<TransferGuard>,
}

impl Attempt {
    /// Returns the transfer id of the row with `key`.
    pub(super) fn compose_id(&self, key: u128) -> u128 {
        compose_transfer_id(self.time_ms, (key ^ self.marker_id) & ID_HASH_MASK | ID_MARK)
    }

    /// Returns the ordinal with which release 0.2.0 has derived `id` from `row_hash` in this attempt, if it has.
    pub(super) fn find_ordinal(&self, id: u128, row_hash: u128) -> Option<u32> {
        let ordinal = ((id ^ self.marker_id) as u32).wrapping_sub(row_hash as u32);
        (self.compose_id(row_hash.wrapping_add(ordinal.into())) == id).then_some(ordinal)
    }
}

/// The marker accounts of one `--name`.
#[derive(Clone, Copy)]
pub(super) struct Markers<'a> {
    pub(super) client: &'a LedgerClient,
    pub(super) name: &'a str,
}

impl Markers<'_> {
    fn compute_id(self, key: impl std::fmt::Display) -> u128 {
        compute_hash(format!("fernhollow import {key} {}", self.name).as_bytes())
    }

    fn build_marker(self, key: impl std::fmt::Display, code: u16, user_data: u64) -> Account {
        Account { id: self.compute_id(key), ledger: MARKER_LEDGER, code, user_data, flags: 0 }
    }

    fn build_guard(self, number: u64, time_ms: u64) -> TransferGuard {
        TransferGuard {
            required_id: self.compute_id(format!("{number}.{time_ms}")),
            forbidden_id: self.compute_id(number + 1),
        }
    }

    async fn find_marker(self, id: u128) -> anyhow::Result<Option<Account>> {
        Ok(self.client.lookup_accounts(&[id]).await?.results[0].map(|state| state.account))
    }

    /// Returns `None` if attempt `number` has not recorded its time, and has therefore submitted nothing.
    async fn read_attempt(self, number: u64, marker: Account) -> anyhow::Result<Option<Attempt>> {
        let kinds = [ImportKind::Transfers, ImportKind::Balances];
        let Some(kind) = kinds.into_iter().find(|&kind| kind as u16 == marker.code) else {
            let time_ms = marker.user_data;
            return Ok(Some(Attempt { marker_id: marker.id, time_ms, file: None, guard: None }));
        };
        let Some(time) = self.find_marker(self.compute_id(format!("{number}.time"))).await? else {
            return Ok(None);
        };
        let guard = self.build_guard(number, time.user_data);
        let Some(size) = self.find_marker(guard.required_id).await? else { return Ok(None) };
        let file = FileSummary {
            kind,
            rows_hash: marker.user_data,
            row_count: (size.user_data >> 32) as u32,
            ignored_checksum: size.user_data as u32,
        };
        Ok(Some(Attempt {
            marker_id: marker.id,
            time_ms: time.user_data,
            file: Some(file),
            guard: (time.code == 1).then_some(guard),
        }))
    }

    pub(super) async fn count_attempts(self) -> anyhow::Result<u64> {
        let mut attempt_count = 0;
        while self.find_marker(self.compute_id(attempt_count)).await?.is_some() {
            attempt_count += 1;
        }
        Ok(attempt_count)
    }

    /// Returns the attempts that may have submitted rows of `kind` in their order, and the number of the next attempt.
    pub(super) async fn list_attempts(
        self,
        kind: ImportKind,
    ) -> anyhow::Result<(Vec<Attempt>, u64)> {
        let (mut attempts, mut number) = (Vec::new(), 0);
        while let Some(marker) = self.find_marker(self.compute_id(number)).await? {
            let attempt = self.read_attempt(number, marker).await?;
            attempts.extend(
                attempt.filter(|attempt| attempt.file.is_none_or(|file| file.kind == kind)),
            );
            number += 1;
        }
        Ok((attempts, number))
    }

    /// Returns whether one of the attempts with `numbers` has another file than `file`, even if it has submitted nothing.
    pub(super) async fn has_other_file(
        self,
        numbers: Range<u64>,
        file: FileSummary,
    ) -> anyhow::Result<bool> {
        for number in numbers {
            let expected = self.build_marker(number, file.kind as u16, file.rows_hash);
            if self.find_marker(expected.id).await? != Some(expected) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) async fn is_latest_attempt(self, number: u64) -> anyhow::Result<bool> {
        Ok(self.find_marker(self.compute_id(number + 1)).await?.is_none())
    }

    async fn supports_guards(self) -> anyhow::Result<bool> {
        // No account has the id 0, so the ledger always refuses this batch.
        let probe =
            WriteBatch::from_guarded_transfers(TransferGuard::default(), &[Transfer::default()])?;
        match self.client.submit_batch(probe).await {
            Err(LedgerError::Reply(ReplyError::Refused(Refusal::UnsupportedOperation))) => {
                Ok(false)
            }
            Err(LedgerError::Reply(ReplyError::Refused(Refusal::GuardFailed))) | Ok(_) => Ok(true),
            Err(error) => Err(error.into()),
        }
    }

    /// Begins attempt `number`, and thereby fences the previous one. Returns `None` if another process has begun that
    /// attempt, and fails if one has begun the next.
    pub(super) async fn begin_attempt(
        self,
        number: u64,
        file: FileSummary,
    ) -> anyhow::Result<Option<Attempt>> {
        let context = "cannot create the accounts that record the import";
        let marker = self.build_marker(number, file.kind as u16, file.rows_hash);
        let reply = self.client.create_accounts(&[marker]).await.context(context)?;
        match reply.results[0] {
            AccountResult::Ok => {}
            AccountResult::Exists | AccountResult::ExistsWithDifferentFields => return Ok(None),
            result => anyhow::bail!("{context}: {result}"),
        }
        // This is log time, so the clock of this machine has no effect.
        let time_ms = reply.time.timestamp_ns / 1_000_000;
        let has_guard = self.supports_guards().await?;
        let size = u64::from(file.row_count) << 32 | u64::from(file.ignored_checksum);
        let details = [
            self.build_marker(format!("{number}.time"), has_guard.into(), time_ms),
            self.build_marker(format!("{number}.{time_ms}"), 0, size),
        ];
        for result in self.client.create_accounts(&details).await.context(context)?.results {
            ensure!(result == AccountResult::Ok, "{context}: {result}");
        }
        let guard = self.build_guard(number, time_ms);
        // An attempt that begins after this read finds the details.
        ensure!(self.is_latest_attempt(number).await?, SUPERSEDED_MESSAGE);
        let guard = has_guard.then_some(guard);
        Ok(Some(Attempt { marker_id: marker.id, time_ms, file: Some(file), guard }))
    }
}
