//! A session, its handles, and the calls that the log and the ledger have in common.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use fernhollow::{LedgerClient, TransferExport};
use tokio::sync::watch;
use vsrlog_client::{Client, ClientOptions, Config, Connector, LogClient, LogWriter, Subscription};
use zerocopy::FromBytes;

use crate::message::{Output, PendingCall, Request, complete_call, convert_call};
use crate::operation::Operation;
use crate::types::call::{Arguments, ConnectSettings, ErrorKind};
use crate::{ledger, log, statement};

pub(crate) enum Stream {
    Records(Box<Subscription>),
    /// With its last op.
    Transfers(Box<TransferExport>, vsrlog_client::OpNumber),
    Accounts(Box<fernhollow::AccountExport>),
}

enum Handle {
    Writer(LogWriter),
    /// Dropping the sender ends the incomplete fetch.
    Stream(Arc<tokio::sync::Mutex<Stream>>, watch::Sender<()>),
}

pub(crate) struct Session {
    pub(crate) log: LogClient,
    pub(crate) ledger: LedgerClient,
    handles: Mutex<HashMap<u64, Handle>>,
}

/// It is empty until `Connect` has succeeded.
pub(crate) type SharedSession = Arc<OnceLock<Arc<Session>>>;

pub(crate) fn start_call(
    shared_session: &SharedSession,
    operation: Operation,
    request: Request<'_>,
) -> Result<PendingCall, Output> {
    let session = match (shared_session.get(), operation) {
        (None, Operation::Connect) => return connect_session(Arc::clone(shared_session), request),
        (None, _) => {
            return Err(Output::from_invalid_request("the client is not connected".into()));
        }
        (Some(session), _) => session,
    };
    let start_operation = match operation {
        Operation::Connect => return Err(create_second_connect_error()),
        Operation::WaitForCapacity => wait_for_capacity,
        Operation::FreeHandle => free_handle,
        Operation::FetchBatch => fetch_batch,
        Operation::Append => log::append_records,
        Operation::AppendAfter => log::append_after,
        Operation::AcquireWriter => log::acquire_writer,
        Operation::ReleaseLog => log::release_log,
        Operation::FindLastPosition => log::find_last_position,
        Operation::ReadRecords => log::read_records,
        Operation::Subscribe => log::subscribe_to_records,
        Operation::GetBounds => log::get_bounds,
        Operation::Trim => log::trim_log,
        Operation::StoreOffset => log::store_offset,
        Operation::FindOffset => log::find_offset,
        Operation::DeleteOffset => log::delete_offset,
        Operation::CreateAccounts => ledger::create_accounts,
        Operation::UpdateAccounts => ledger::update_accounts,
        Operation::CreateTransfers => ledger::create_transfers,
        Operation::LookupAccounts => ledger::lookup_accounts,
        Operation::LookupAccountsAt => ledger::lookup_accounts_at,
        Operation::LookupTransfers => ledger::lookup_transfers,
        Operation::LookupHolds => ledger::lookup_holds,
        Operation::ListHolds => ledger::list_holds,
        Operation::LookupReferences => ledger::lookup_references,
        Operation::GetSummary => ledger::get_summary,
        Operation::FindOpAtTime => ledger::find_op_at_time,
        Operation::ExportTransfers => ledger::export_transfers,
        Operation::GetStatement => statement::get_statement,
        Operation::ContinueStatement => statement::continue_statement,
        Operation::SetGrant => crate::access::set_grant,
        Operation::RemoveGrant => crate::access::remove_grant,
        Operation::ListGrants => crate::access::list_grants,
        Operation::ListEvents => crate::access::list_events,
        Operation::LookupCallers => crate::access::lookup_callers,
        Operation::FindOpBeforeTime => ledger::find_op_before_time,
        Operation::GetTrialBalance => ledger::get_trial_balance,
        Operation::ExportAccounts => ledger::export_accounts,
        Operation::FindHoldRelease => ledger::find_hold_release,
    };
    start_operation(session, request)
}

impl Session {
    fn lock_handles(&self) -> MutexGuard<'_, HashMap<u64, Handle>> {
        self.handles.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn insert_writer(&self, handle: u64, writer: LogWriter) {
        self.lock_handles().insert(handle, Handle::Writer(writer));
    }

    pub(crate) fn insert_stream(&self, handle: u64, stream: Stream) {
        let stream = Handle::Stream(Arc::new(stream.into()), watch::Sender::new(()));
        self.lock_handles().insert(handle, stream);
    }

    pub(crate) fn get_writer(&self, handle: u64) -> Result<LogWriter, Output> {
        match self.lock_handles().get(&handle) {
            Some(Handle::Writer(writer)) => Ok(writer.clone()),
            _ => Err(Output::from_refusal(ErrorKind::Closed, "the writer is closed")),
        }
    }
}

fn create_second_connect_error() -> Output {
    Output::from_invalid_request("the client is already connected".into())
}

fn connect_session(session: SharedSession, request: Request<'_>) -> Result<PendingCall, Output> {
    let (settings, path) = (ConnectSettings::read_from_prefix(request.items))
        .map_err(|_| Output::from_invalid_request("the items lack the settings".into()))?;
    let (version, expected_version) = (settings.abi_version, ConnectSettings::ABI_VERSION);
    if version != expected_version {
        return Err(Output::from_invalid_request(format!(
            "abi_version is {version}, and this build of libvsrlog_c has {expected_version}"
        )));
    }
    let path = Request { items: path, ..request }.read_text("the configuration path")?.to_owned();
    let mut options = ClientOptions::default();
    if settings.timeout_ns != 0 {
        options.timeout = Duration::from_nanos(settings.timeout_ns);
    }
    if settings.connect_timeout_ns != 0 {
        options.connect_timeout = Duration::from_nanos(settings.connect_timeout_ns);
    }
    if settings.max_pending_bytes != 0 {
        options.limits.max_pending_bytes = settings.max_pending_bytes as usize;
    }
    let call = async move {
        let (path, group_name) =
            path.split_once('\0').map_or((&*path, None), |(path, name)| (path, Some(name)));
        let (path, is_operator) =
            (path.to_owned(), settings.flags & ConnectSettings::OPERATOR != 0);
        let config = Connector::create_off_thread(|| Ok(Config::load(path)?)).await?;
        let config = if is_operator { config.to_operator_config() } else { config };
        Client::connect_to_target(&config, group_name, options).await
    };
    Ok(convert_call(call, move |client| {
        let (log, ledger) = (LogClient::new(client.clone()), LedgerClient::new(client));
        let result = session.set(Arc::new(Session { log, ledger, handles: Mutex::default() }));
        result.map_or_else(|_| create_second_connect_error(), |()| Output::default())
    }))
}

fn wait_for_capacity(session: &Arc<Session>, _: Request<'_>) -> Result<PendingCall, Output> {
    let log = session.log.clone();
    Ok(Box::pin(async move {
        log.wait_for_capacity().await;
        Output::default()
    }))
}

fn free_handle(session: &Arc<Session>, request: Request<'_>) -> Result<PendingCall, Output> {
    session.lock_handles().remove(&request.arguments.handle);
    Ok(complete_call())
}

fn convert_batch<T>(
    batch: Result<Option<T>, fernhollow::LedgerError>,
    convert_items: impl FnOnce(T) -> Output,
) -> Output {
    let create_end =
        || Output::from_refusal(ErrorKind::EndOfExport, "the export has returned its last item");
    batch.map_or_else(Into::into, |items| items.map_or_else(create_end, convert_items))
}

fn fetch_batch(session: &Arc<Session>, request: Request<'_>) -> Result<PendingCall, Output> {
    let create_closed_error =
        || Output::from_refusal(ErrorKind::Closed, "the subscription is closed");
    let handles = session.lock_handles();
    let Some(Handle::Stream(stream, sender)) = handles.get(&request.arguments.handle) else {
        return Err(create_closed_error());
    };
    let mut stream = (Arc::clone(stream).try_lock_owned())
        .map_err(|_| Output::from_invalid_request("another fetch is incomplete".into()))?;
    let mut receiver = sender.subscribe();
    let returns_on_progress = request.arguments.flags & Arguments::RETURN_ON_PROGRESS != 0;
    let progress: Pin<Box<dyn Future<Output = ()> + Send>> = match &mut *stream {
        Stream::Records(subscription) => Box::pin(subscription.watch_progress()),
        Stream::Transfers(export, _) => Box::pin(export.watch_progress()),
        Stream::Accounts(_) => Box::pin(std::future::pending()),
    };
    let fetch = async move {
        match &mut *stream {
            Stream::Records(subscription) => {
                subscription.next_batch().await.map_or_else(Into::into, log::convert_records)
            }
            Stream::Transfers(export, last_op) => {
                convert_batch(export.next_batch_until(*last_op).await, ledger::convert_export)
            }
            Stream::Accounts(export) => {
                convert_batch(export.next_batch().await, |states| Output::from_items(&states))
            }
        }
    };
    Ok(Box::pin(async move {
        tokio::select! {
            biased;
            output = fetch => output,
            _ = receiver.changed() => create_closed_error(),
            () = progress, if returns_on_progress => Output::default(),
        }
    }))
}
