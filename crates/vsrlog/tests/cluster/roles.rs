//! What the certificates of a reader, a client and an operator permit.

use serde::{Deserialize, Serialize};
use vsrlog::certificates::{CertificateAuthority, Identity};
use vsrlog::operator::OperatorError;
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, CallError, Client, ClientError, ClientIdentity, ClientRole, Config, Execution,
    LogClient, OpNumber, PlainLog, RejectionReason, Retention, TypedStateMachine, decode_output,
    encode_input,
};
use vsrlog_format::message::{Payload, Register};

use crate::entry_points::PinnedClient;

/// Returns a copy of `config` whose clients present a new certificate of `identity`.
pub(crate) fn issue_config(config: &Config, identity: &Identity) -> Config {
    let authority =
        CertificateAuthority::load(&config.authority_certificate, &config.authority_key).unwrap();
    let mut config = config.clone();
    config.client_certificate.set_file_name(format!("{identity}.pem"));
    config.client_key.set_file_name(format!("{identity}.key"));
    let issued = authority.issue_certificate(identity).unwrap();
    issued.save(&config.client_certificate, &config.client_key).unwrap();
    config
}

fn find_required_role<T>(result: Result<T, ClientError>) -> Option<ClientRole> {
    let error = result.err()?;
    assert_eq!(error.get_execution(), Execution::NotExecuted, "{error}");
    match error {
        ClientError::Call(CallError::NotPermitted { required }) => Some(required),
        _ => panic!("expected NotPermitted, got: {error}"),
    }
}

#[tokio::test]
async fn client_deletes_nothing_and_reader_writes_nothing() {
    let cluster = TestCluster::start(3, PlainLog::default).unwrap();
    let log = LogClient::connect(cluster.get_config()).await.unwrap();
    let position = log.append("kept").await.unwrap();
    let retention = Retention { max_bytes: Some(1), max_age: None };
    assert_eq!(find_required_role(log.trim(OpNumber(u64::MAX)).await), Some(ClientRole::Operator));
    assert_eq!(find_required_role(log.set_retention(retention).await), Some(ClientRole::Operator));

    let reader_config = issue_config(cluster.get_config(), &Identity::Reader("reports".into()));
    let reader = LogClient::connect(&reader_config).await.unwrap();
    for _ in 0..2 {
        assert_eq!(find_required_role(reader.append("refused").await), Some(ClientRole::Client));
    }
    assert!(find_required_role(reader.trim(OpNumber(u64::MAX)).await).is_some());
    let result = reader.get_client().hand_over_primary(None).await;
    assert!(
        matches!(result, Err(ClientError::Operator(OperatorError::NotPermitted))),
        "{result:?}"
    );

    let bounds = reader.get_bounds().await.unwrap();
    assert_eq!((bounds.last_op, bounds.retention), (position.op, Retention::default()));
    assert_eq!(reader.subscribe(OpNumber(1)).next_record().await.unwrap().body, "kept");
}

/// Answers each request with its caller.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct CallerEcho;

impl TypedStateMachine for CallerEcho {
    const NAME: &'static str = "test";

    type Request = ();
    type Reply = ClientIdentity;
    type Query = ();
    type Answer = ();

    fn apply_request(&mut self, context: &ApplyContext, (): ()) -> ClientIdentity {
        context.caller
    }

    fn answer_query(&self, (): ()) {}
}

#[tokio::test]
async fn identity_and_role_hold_directly_and_through_another_entry_point() {
    let mut cluster = TestCluster::start(1, || CallerEcho).unwrap();
    let standby = cluster.add_standby(0).await.unwrap();
    let request = encode_input(&()).unwrap();
    for (identity, role) in [
        (Identity::Client("billing".into()), ClientRole::Client),
        (Identity::Operator("billing".into()), ClientRole::Operator),
    ] {
        let config = issue_config(cluster.get_config(), &identity);
        let direct = Client::connect(&config).await.unwrap().submit(request.clone()).await.unwrap();
        let forwarded =
            PinnedClient::connect(&config, standby).submit_request(1, request.clone()).await;
        for reply in [&direct.body, forwarded.get_bytes()] {
            let caller: ClientIdentity = decode_output(reply).unwrap();
            assert_eq!((caller, caller.get_role()), (identity.to_client_identity(), role));
        }
    }

    let config = issue_config(cluster.get_config(), &Identity::Reader("billing".into()));
    let register =
        Payload::Register(Register { nonce: 1.into(), previous_session: Default::default() });
    let mut reader = PinnedClient::connect(&config, standby);
    let reason = reader.send_payload(register, |answer, _| match answer {
        Payload::Rejection(rejection) => Some(rejection.reason),
        Payload::Registered(_) => panic!("a reader got a session"),
        _ => None,
    });
    assert_eq!(reason.await, RejectionReason::NotPermitted);
}
