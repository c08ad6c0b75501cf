//! Compares this module with the adapter of quinn and the provider of rustls, which only tests enable.

use std::process::Command;
use std::sync::Arc;

use aws_lc_rs::encoding::{AsDer, EcPrivateKeyRfc5915Der};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{Endpoint, crypto};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig, Side, quic};

use super::provider::CIPHER_SUITE;
use super::{TlsConfig, build_provider};

const SERVER_NAME: &str = "vsrlog.internal";

type Party = (CertificateDer<'static>, PrivateKeyDer<'static>);

/// Returns a self-signed certificate and its key, for each type and format of key.
fn create_parties() -> Vec<Party> {
    let mut parties = Vec::new();
    for algorithm in [
        &rcgen::PKCS_ECDSA_P256_SHA256,
        &rcgen::PKCS_ECDSA_P384_SHA384,
        &rcgen::PKCS_ECDSA_P521_SHA512,
        &rcgen::PKCS_ED25519,
        &rcgen::PKCS_RSA_SHA256,
    ] {
        let key = rcgen::KeyPair::generate_for(algorithm).unwrap();
        let parameters = rcgen::CertificateParams::new([SERVER_NAME.to_owned()]).unwrap();
        let (certificate, pkcs8) = (parameters.self_signed(&key).unwrap(), key.serialize_der());
        let mut encodings = vec![pkcs8.clone()];
        if let Ok(key) = EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_ASN1_SIGNING, &pkcs8) {
            let sec1: EcPrivateKeyRfc5915Der = key.private_key().as_der().unwrap();
            encodings.push(sec1.as_ref().to_vec());
        } else if algorithm == &rcgen::PKCS_RSA_SHA256 {
            let (_, fields) = x509_parser::der_parser::parse_der(&pkcs8).unwrap();
            let pkcs1 = fields[2].as_slice().unwrap();
            encodings.push(pkcs1.to_vec());
        }
        let keys = encodings.into_iter().map(|der| der.try_into().unwrap());
        parties.extend(keys.map(|key| (certificate.der().clone(), key)));
    }
    parties
}

fn build_configs(
    provider: CryptoProvider,
    (certificate, key): &Party,
) -> (ClientConfig, ServerConfig) {
    let (provider, mut roots) = (Arc::new(provider), RootCertStore::empty());
    roots.add(certificate.clone()).unwrap();
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone());
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate.clone()], key.clone_key());
    let server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .unwrap()
        .with_client_cert_verifier(verifier.build().unwrap())
        .with_single_cert(vec![certificate.clone()], key.clone_key());
    (client.unwrap(), server.unwrap())
}

async fn exchange_messages(
    client: Arc<dyn crypto::ClientConfig>,
    server: Arc<dyn crypto::ServerConfig>,
) {
    let server = quinn::ServerConfig::with_crypto(server);
    let endpoint = Endpoint::server(server, "127.0.0.1:0".parse().unwrap()).unwrap();
    let (client, address) = (quinn::ClientConfig::new(client), endpoint.local_addr().unwrap());
    let dialer = endpoint.connect_with(client, address, SERVER_NAME).unwrap();
    let acceptor = endpoint.accept().await.unwrap().await.unwrap();
    let dialer = dialer.await.unwrap();
    for (sender, receiver) in [(&dialer, &acceptor), (&acceptor, &dialer)].repeat(2) {
        let mut stream = sender.open_uni().await.unwrap();
        stream.write_all(&[7; 10_000]).await.unwrap();
        stream.finish().unwrap();
        let message = receiver.accept_uni().await.unwrap().read_to_end(usize::MAX).await;
        assert_eq!(message.unwrap(), [7; 10_000]);
        sender.force_key_update();
    }
}

#[tokio::test]
async fn each_key_type_interoperates_with_the_reference_on_both_sides() {
    for party in create_parties() {
        let (client, server) = build_configs(build_provider(), &party);
        let (reference_client, reference_server) = build_configs(default_provider(), &party);
        let reference_client = Arc::new(QuicClientConfig::try_from(reference_client).unwrap());
        let reference_server = Arc::new(QuicServerConfig::try_from(reference_server).unwrap());
        exchange_messages(Arc::new(TlsConfig(client.into())), reference_server).await;
        exchange_messages(reference_client, Arc::new(TlsConfig(server.into()))).await;
    }
}

#[test]
fn key_of_another_certificate_is_refused_for_each_key_type() {
    for ((certificate, _), (_, key)) in create_parties().into_iter().zip(create_parties()) {
        let error = CertifiedKey::from_der(vec![certificate], key, &build_provider()).unwrap_err();
        assert_eq!(error, rustls::InconsistentKeys::KeyMismatch.into());
    }
}

#[test]
fn key_share_with_a_low_order_or_a_wrong_size_is_refused() {
    for share in [&[0; 32][..], &[9; 31]] {
        assert!(build_provider().kx_groups[0].start().unwrap().complete(share).is_err());
    }
}

#[test]
fn packet_protection_equals_the_reference_and_detects_damage() {
    let reference_suite = cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap();
    let [keys, reference] = [(&CIPHER_SUITE, Side::Client), (reference_suite, Side::Server)]
        .map(|(suite, side)| suite.quic_suite().unwrap().keys(&[1; 8], side, quic::Version::V1));
    let get_limits =
        |key: &dyn quic::PacketKey| (key.confidentiality_limit(), key.integrity_limit());
    assert_eq!(get_limits(&*keys.local.packet), get_limits(&*reference.local.packet));
    for (sender, receiver) in [(&keys.local, &reference.remote), (&reference.local, &keys.remote)] {
        for byte in 0..=u8::MAX {
            let (sample, mut flags, mut number) = ([byte; 16], byte, [1, 2, 3, 4]);
            sender.header.encrypt_in_place(&sample, &mut flags, &mut number).unwrap();
            receiver.header.decrypt_in_place(&sample, &mut flags, &mut number).unwrap();
            assert_eq!((flags, number), (byte, [1, 2, 3, 4]));

            let (number, mut payload) = (u64::from(byte) << 28, vec![byte; 240]);
            let tag = sender.packet.encrypt_in_place(number, b"header", &mut payload).unwrap();
            payload.extend(tag.as_ref());
            let decrypt_payload = |header: &[u8], mut payload: Vec<u8>| {
                receiver.packet.decrypt_in_place(number, header, &mut payload).map(<[u8]>::to_vec)
            };
            assert_eq!(decrypt_payload(b"header", payload.clone()).unwrap(), [byte; 240]);
            assert!(decrypt_payload(b"Header", payload.clone()).is_err());
            payload[usize::from(byte)] ^= 1;
            assert!(decrypt_payload(b"header", payload).is_err());
        }
    }
}

#[test]
fn library_enables_no_provider_feature_of_rustls() {
    let output = Command::new(env!("CARGO"))
        .args(["tree", "--locked", "--package=vsrlog", "--edges=normal", "--invert=rustls"])
        .args(["--depth=0", "--format={f}"])
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout).trim(), "std", "{output:?}");
}
