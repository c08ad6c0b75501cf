//! Answers the queries of a caller whose grant limits its reads.
//!
//! Such a caller sees the ledger as if the accounts and transfers of other ledgers did not exist. Its query gets the ordinary
//! answer, from which those are then removed, so the other callers' reads have no check. Every query is listed here.

use std::sync::Arc;

use vsrlog::state_machine::ReadAnswer;
use vsrlog::{Checkpoint, CheckpointError, StateMachine};
use zerocopy::Unalign;

use super::Ledger;
use super::accounts::AccountRow;
use crate::decisions::{ExportedTransfer, TransferState};
use crate::grants::Grant;
use crate::records::{AccountState, Hold, Summary};
use crate::results::Refusal;
use crate::wire::accounts::{AccountPage, AccountSearch, PostingPage};
use crate::wire::history::{ExportPage, HistoryQuery, SummedAccount};
use crate::wire::{
    Query, ReferenceKey, ReplyError, decode_reply, decode_reply_time, encode_items, encode_refusal,
};

fn is_visible(grant: &Grant, exported: &ExportedTransfer) -> bool {
    // A failed post or void can lack its ledger.
    let ledger = exported.transfer.ledger;
    let may_lack_ledger =
        exported.lost_fields.accounts || ledger == 0 && exported.transfer.pending_id != 0;
    grant.covers_ledger(ledger) && !may_lack_ledger
}

/// Passes the reply of `answer` through `filter`, on the thread that computes it.
fn filter_answer(
    answer: ReadAnswer,
    filter: impl FnOnce(&[u8]) -> Result<Vec<u8>, ReplyError> + Send + 'static,
) -> ReadAnswer {
    let filter_reply = |reply: Vec<u8>| filter(&reply).expect("the ledger has encoded the reply");
    match answer {
        ReadAnswer::Ready(reply) => ReadAnswer::Ready(filter_reply(reply)),
        ReadAnswer::Deferred(job) => {
            ReadAnswer::Deferred(Box::new(move || job().map(filter_reply)))
        }
    }
}

impl Ledger {
    pub(super) fn answer_restricted_query(
        &mut self,
        grant: Arc<Grant>,
        bytes: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<ReadAnswer, CheckpointError> {
        let time = self.get_time();
        let refuse = |refusal| Ok(ReadAnswer::Ready(encode_refusal(time, refusal)));
        let query = match Query::decode(bytes) {
            Ok(query) => query,
            Err(refusal) => return refuse(refusal),
        };
        let reply = match query {
            Query::ReadJob(query) if grant.has_permission_everywhere(Grant::TRANSFERS) => {
                self.read_job(query)
            }
            _ if !grant.has_permission(Grant::READS) => return refuse(Refusal::NotGranted),
            Query::LookupAccounts(ids) => self.lookup_accounts(&self.hide_account_ids(&grant, ids)),
            Query::LookupHolds(ids) => {
                let holds = self.find_holds(ids).map(|hold| {
                    if grant.covers_ledger(hold.ledger) { hold } else { Hold::default() }
                });
                encode_items(time, &Vec::from_iter(holds))
            }
            Query::ListHolds(search) => {
                self.list_holds(search, |ledger| grant.covers_ledger(ledger))
            }
            Query::LookupReferences(keys) => {
                // No transfer has the unique reference zero.
                let hide_key = |key: &Unalign<ReferenceKey>| {
                    if grant.covers_ledger(key.get().ledger) { *key } else { Unalign::default() }
                };
                self.lookup_references(&Vec::from_iter(keys.iter().map(hide_key)))
            }
            // An export of accounts needs their number.
            Query::GetSummary => {
                let account_count = self.accounts.count_accounts() as u64;
                encode_items(time, &[Summary { account_count, ..Summary::default() }])
            }
            Query::LookupTransfers(ids) => {
                let answer = match self.defer_read(bytes, checkpoint)? {
                    Some(job) => ReadAnswer::Deferred(job),
                    None => ReadAnswer::Ready(self.lookup_transfers(ids)),
                };
                let id_count = ids.len();
                return Ok(filter_answer(answer, move |reply| {
                    let (time, items) = decode_reply(reply, id_count, |item| {
                        Some(match TransferState::from_bytes(item)?.to_exported() {
                            Some(found) if !is_visible(&grant, &found) => {
                                TransferState::NotFound.to_bytes()
                            }
                            _ => item,
                        })
                    })?;
                    Ok(encode_items(time, &items))
                }));
            }
            Query::History(query) => {
                let answer = self.answer_restricted_history_query(grant, query, checkpoint);
                return answer.map_or_else(|| refuse(Refusal::NotGranted), Ok);
            }
            Query::ReadJob(_)
            | Query::FindStoredIds(_)
            | Query::GetTableUsage
            | Query::ListGrants
            | Query::ListEvents(_)
            | Query::LookupCallers(_) => return refuse(Refusal::NotGranted),
        };
        Ok(ReadAnswer::Ready(reply))
    }

    /// Replaces the ids of other ledgers' accounts with zero, which no account has.
    fn hide_account_ids(&self, grant: &Grant, ids: &[Unalign<u128>]) -> Vec<Unalign<u128>> {
        let rows = self.find_account_rows(ids.iter().map(Unalign::get));
        let is_visible =
            |row| grant.covers_ledger(self.accounts.get_fields().get_fields(row).ledger);
        let hide_id = |(id, row): (&Unalign<u128>, Option<AccountRow>)| {
            if row.is_some_and(is_visible) { *id } else { Unalign::default() }
        };
        ids.iter().zip(rows).map(hide_id).collect()
    }

    /// Returns `None` if `query` is not permitted.
    fn answer_restricted_history_query(
        &mut self,
        grant: Arc<Grant>,
        query: HistoryQuery<'_>,
        checkpoint: &Checkpoint,
    ) -> Option<ReadAnswer> {
        let defer_query = |ledger: &mut Self, query: HistoryQuery<'_>| {
            ReadAnswer::Deferred(ledger.defer_history_query(query, checkpoint))
        };
        Some(match query {
            // These answer only with ops and times.
            HistoryQuery::FindOpAtTime { .. }
            | HistoryQuery::FindTimeBoundary { .. }
            | HistoryQuery::FindWriteTime { .. }
            | HistoryQuery::FindLastDeletedTransfer
            | HistoryQuery::FindDeletedTransfer(_)
            | HistoryQuery::GetImportStatus => defer_query(self, query),
            HistoryQuery::LookupLaterTotals { op, ids } => {
                let ids = &self.hide_account_ids(&grant, ids);
                defer_query(self, HistoryQuery::LookupLaterTotals { op, ids })
            }
            HistoryQuery::SumTransfers { first_op, accounts } => {
                let ids =
                    Vec::from_iter(accounts.iter().map(|account| Unalign::new(account.get().id)));
                let accounts =
                    &Vec::from_iter(accounts.iter().zip(self.hide_account_ids(&grant, &ids)).map(
                        |(account, id)| {
                            Unalign::new(SummedAccount { id: id.get(), ..account.get() })
                        },
                    ));
                defer_query(self, HistoryQuery::SumTransfers { first_op, accounts })
            }
            HistoryQuery::ListAccountTransfers(search) => {
                let account_id =
                    self.hide_account_ids(&grant, &[Unalign::new(search.account_id)])[0].get();
                defer_query(
                    self,
                    HistoryQuery::ListAccountTransfers(AccountSearch { account_id, ..search }),
                )
            }
            HistoryQuery::Export(_) => filter_answer(defer_query(self, query), move |reply| {
                let mut page = ExportPage::decode(reply)?;
                page.transfers.retain(|transfer| is_visible(&grant, transfer));
                Ok(page.encode(decode_reply_time(reply)?))
            }),
            // The index of an account in its page is its row, so a hidden account is all zeros.
            HistoryQuery::ListAccounts { .. } => {
                filter_answer(defer_query(self, query), move |reply| {
                    let mut page = AccountPage::decode(reply)?;
                    (page
                        .states
                        .iter_mut()
                        .filter(|state| !grant.covers_ledger(state.account.ledger)))
                    .for_each(|state| *state = AccountState::default());
                    Ok(page.encode(decode_reply_time(reply)?))
                })
            }
            HistoryQuery::ListPostings { first_row, .. } => {
                let fields = self.accounts.get_fields().clone();
                filter_answer(defer_query(self, query), move |reply| {
                    let mut page = PostingPage::decode(reply)?;
                    page.postings.retain(|posting| {
                        let row = first_row.wrapping_add(posting.number / 2) as AccountRow;
                        grant.covers_ledger(fields.get_fields(row).ledger)
                    });
                    Ok(page.encode(decode_reply_time(reply)?))
                })
            }
            HistoryQuery::PlanDeletion(_)
            | HistoryQuery::ListDeletionResults { .. }
            | HistoryQuery::ListIndexEntries { .. } => return None,
        })
    }
}
