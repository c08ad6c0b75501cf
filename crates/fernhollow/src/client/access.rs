//! The calls for grants and for the audit log.

use std::collections::BTreeMap;

use vsrlog::{CallError, ClientError, OpNumber};

use super::{LedgerClient, LedgerError, check_batch_size, start_call};
use crate::audit::{AuditEvent, AuditPage, AuditQuery};
use crate::grants::{Grant, GrantChange, GrantSubject};
use crate::wire::access::{CallerPage, EventPage, decode_value_reply, encode_value_request};
use crate::wire::{Operation, ReplyError, encode_request};

fn check_retention(op: OpNumber, first_retained_op: u64) -> Result<(), LedgerError> {
    let first_op = OpNumber(first_retained_op);
    if op.max(OpNumber(1)) < first_op {
        return Err(ClientError::from(CallError::Trimmed { first_op }).into());
    }
    Ok(())
}

impl LedgerClient {
    /// Replaces the grant of `subject`, which needs the operator's role. It applies from the op of this call on, also to open sessions.
    pub fn set_grant(
        &self,
        subject: GrantSubject,
        grant: Grant,
    ) -> impl Future<Output = Result<(), LedgerError>> + Send + use<> {
        self.change_grant(&GrantChange { subject, grant: Some(grant) })
    }

    /// Removes the grant of `subject`, if it has one, so that the default applies. Without a default, everything is permitted.
    pub fn remove_grant(
        &self,
        subject: GrantSubject,
    ) -> impl Future<Output = Result<(), LedgerError>> + Send + use<> {
        self.change_grant(&GrantChange { subject, grant: None })
    }

    fn change_grant(
        &self,
        change: &GrantChange,
    ) -> impl Future<Output = Result<(), LedgerError>> + Send + use<> {
        let (client, request) =
            (self.clone(), encode_value_request(Operation::ChangeGrant, change));
        start_call(async move { client.submit_edit(request).await })
    }

    /// Reads all grants.
    pub fn list_grants(
        &self,
    ) -> impl Future<Output = Result<BTreeMap<GrantSubject, Grant>, LedgerError>> + Send + use<>
    {
        let read = self.start_read(encode_request::<u8>(Operation::ListGrants, &[]), None);
        async { Ok(decode_value_reply(&read.await?.body)?.1) }
    }

    /// Reads the first events that match `query`. To continue, also after an empty page, repeat it from [`AuditPage::next_op`].
    ///
    /// It fails with [`CallError::Trimmed`] if `query.first_op` is deleted, and with [`CallError::LostHistory`] if a restore has
    /// discarded the op before that.
    pub fn list_events(
        &self,
        query: &AuditQuery,
    ) -> impl Future<Output = Result<AuditPage, LedgerError>> + Send + use<> {
        let (client, mut query) = (self.clone(), query.clone());
        start_call(async move {
            if let Some(first_op @ OpNumber(2..)) = query.first_op {
                client.wait_for_op(first_op - 1).await?;
            }
            loop {
                let request = encode_value_request(Operation::ListEvents, &query);
                let (_, page): (_, EventPage) =
                    decode_value_reply(&client.start_read(request, None).await?.body)?;
                query.first_op.map_or(Ok(()), |op| check_retention(op, page.first_retained_op))?;
                let next_op = OpNumber(page.next_op);
                if !page.events.is_empty() || page.next_op > page.last_op {
                    let events =
                        page.events.into_iter().map(|(op, timestamp_ns, caller, action)| {
                            AuditEvent { op: OpNumber(op), timestamp_ns, caller, action }
                        });
                    return Ok(AuditPage { events: events.collect(), next_op });
                }
                query.first_op = Some(next_op);
            }
        })
    }

    /// Reads who submitted the transfers of each of 1 to [`MAX_BATCH_SIZE`](crate::MAX_BATCH_SIZE) `ops`, in the form of
    /// [`AuditEvent::caller`]. The rows of an import have the caller that started it, and the expiries of holds have
    /// [`LEDGER_CALLER`](crate::LEDGER_CALLER). It yields `None` for the ops of releases before 0.3.0.
    ///
    /// Pass only the ops of decided transfers, because another op can yield the caller of the next transfer.
    pub fn lookup_callers(
        &self,
        ops: &[OpNumber],
    ) -> impl Future<Output = Result<Vec<Option<String>>, LedgerError>> + Send + use<> {
        let (client, ops) = (self.clone(), ops.to_vec());
        start_call(async move {
            check_batch_size(ops.len())?;
            let mut sorted_ops = ops.clone();
            sorted_ops.sort_unstable();
            sorted_ops.dedup();
            let (mut callers, last_op) = (Vec::new(), sorted_ops.last().copied());
            while let remaining_ops @ [first_op, ..] = &sorted_ops[callers.len()..] {
                let request = encode_request(Operation::LookupCallers, remaining_ops);
                let body = client.start_read(request, last_op).await?.body;
                let (_, page): (_, CallerPage) = decode_value_reply(&body)?;
                check_retention(*first_op, page.first_retained_op)?;
                if !(1..=remaining_ops.len()).contains(&page.callers.len()) {
                    return Err(ReplyError::Malformed { size: body.len() }.into());
                }
                callers.extend(page.callers);
            }
            let find_caller = |op| callers[sorted_ops.partition_point(|other| other < op)].clone();
            Ok(ops.iter().map(find_caller).collect())
        })
    }

    /// Waits until a replica has applied `op`, which must be of this cluster's history.
    pub(super) async fn wait_for_op(&self, op: OpNumber) -> Result<(), LedgerError> {
        self.start_read(encode_request::<u8>(Operation::GetSummary, &[]), Some(op)).await?;
        Ok(())
    }
}
