//! The provider of rustls, with one cipher suite and one key exchange.

use aws_lc_rs::{agreement, digest, hmac};
use rustls::crypto::tls13::HkdfUsingHmac;
use rustls::crypto::{
    self, ActiveKeyExchange, CipherSuiteCommon, CryptoProvider, GetRandomFailed, SecureRandom,
    SharedSecret, SupportedKxGroup, hash,
};
use rustls::{CipherSuite, Error, NamedGroup, PeerMisbehaved, Tls13CipherSuite};

use super::packet_protection::{Aes128Gcm, MAX_ENCRYPTED_PACKET_COUNT};
use super::signatures::{KeyParser, VERIFICATION_ALGORITHMS};

pub(super) static CIPHER_SUITE: Tls13CipherSuite = Tls13CipherSuite {
    common: CipherSuiteCommon {
        suite: CipherSuite::TLS13_AES_128_GCM_SHA256,
        hash_provider: &Sha256,
        confidentiality_limit: MAX_ENCRYPTED_PACKET_COUNT,
    },
    hkdf_provider: &HkdfUsingHmac(&Sha256),
    aead_alg: &Aes128Gcm,
    quic: Some(&Aes128Gcm),
};

/// With X25519 alone, each flight of the handshake fits one packet, which matters under loss.
pub(crate) fn build_provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![(&CIPHER_SUITE).into()],
        kx_groups: vec![&X25519],
        signature_verification_algorithms: VERIFICATION_ALGORITHMS,
        secure_random: &SystemRandom,
        key_provider: &KeyParser,
    }
}

#[derive(Debug)]
struct SystemRandom;

impl SecureRandom for SystemRandom {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        aws_lc_rs::rand::fill(buffer).or(Err(GetRandomFailed))
    }
}

#[derive(Debug)]
struct X25519;

struct KeyExchange {
    private_key: agreement::PrivateKey,
    public_key: agreement::PublicKey,
}

impl SupportedKxGroup for X25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let private_key =
            agreement::PrivateKey::generate(&agreement::X25519).or(Err(GetRandomFailed))?;
        let public_key = private_key.compute_public_key().or(Err(GetRandomFailed))?;
        Ok(Box::new(KeyExchange { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for KeyExchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let peer_key = agreement::UnparsedPublicKey::new(&agreement::X25519, peer_key);
        let error = PeerMisbehaved::InvalidKeyShare.into();
        agreement::agree(&self.private_key, peer_key, error, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct Sha256;

#[derive(Clone)]
struct HashState(digest::Context);

struct HmacKey(hmac::Key);

impl hash::Hash for Sha256 {
    fn start(&self) -> Box<dyn hash::Context> {
        Box::new(HashState(digest::Context::new(&digest::SHA256)))
    }

    fn hash(&self, bytes: &[u8]) -> hash::Output {
        hash::Output::new(digest::digest(&digest::SHA256, bytes).as_ref())
    }

    fn output_len(&self) -> usize {
        digest::SHA256_OUTPUT_LEN
    }

    fn algorithm(&self) -> hash::HashAlgorithm {
        hash::HashAlgorithm::SHA256
    }
}

impl hash::Context for HashState {
    fn fork_finish(&self) -> hash::Output {
        self.fork().finish()
    }

    fn fork(&self) -> Box<dyn hash::Context> {
        Box::new(self.clone())
    }

    fn finish(self: Box<Self>) -> hash::Output {
        hash::Output::new(self.0.finish().as_ref())
    }

    fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }
}

impl crypto::hmac::Hmac for Sha256 {
    fn with_key(&self, key: &[u8]) -> Box<dyn crypto::hmac::Key> {
        Box::new(HmacKey(hmac::Key::new(hmac::HMAC_SHA256, key)))
    }

    fn hash_output_len(&self) -> usize {
        digest::SHA256_OUTPUT_LEN
    }
}

impl crypto::hmac::Key for HmacKey {
    fn sign_concat(&self, first: &[u8], middle: &[&[u8]], last: &[u8]) -> crypto::hmac::Tag {
        let mut state = hmac::Context::with_key(&self.0);
        [first].iter().chain(middle).chain([&last]).for_each(|part| state.update(part));
        crypto::hmac::Tag::new(state.sign().as_ref())
    }

    fn tag_len(&self) -> usize {
        digest::SHA256_OUTPUT_LEN
    }
}
