//! Signs handshakes with a private key, and lists the signatures that are accepted from peers and authorities.

use std::sync::Arc;

use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{self, EcdsaKeyPair, Ed25519KeyPair, KeyPair as _, RsaKeyPair};
use rustls::crypto::{KeyProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::{PrivateKeyDer, SubjectPublicKeyInfoDer};
use rustls::sign::{Signer, SigningKey};
use rustls::{Error, SignatureAlgorithm, SignatureScheme};
use webpki::aws_lc_rs as algorithms;
use zeroize::Zeroizing;

pub(super) static VERIFICATION_ALGORITHMS: WebPkiSupportedAlgorithms = WebPkiSupportedAlgorithms {
    // `webpki::ALL_VERIFICATION_ALGS` prefers `ring` if the program enables it, and `ring` accepts fewer keys.
    all: &[
        algorithms::ECDSA_P256_SHA256,
        algorithms::ECDSA_P256_SHA384,
        algorithms::ECDSA_P256_SHA512,
        algorithms::ECDSA_P384_SHA256,
        algorithms::ECDSA_P384_SHA384,
        algorithms::ECDSA_P384_SHA512,
        algorithms::ECDSA_P521_SHA256,
        algorithms::ECDSA_P521_SHA384,
        algorithms::ECDSA_P521_SHA512,
        algorithms::ED25519,
        algorithms::ML_DSA_44,
        algorithms::ML_DSA_65,
        algorithms::ML_DSA_87,
        algorithms::RSA_PKCS1_2048_8192_SHA256,
        algorithms::RSA_PKCS1_2048_8192_SHA256_ABSENT_PARAMS,
        algorithms::RSA_PKCS1_2048_8192_SHA384,
        algorithms::RSA_PKCS1_2048_8192_SHA384_ABSENT_PARAMS,
        algorithms::RSA_PKCS1_2048_8192_SHA512,
        algorithms::RSA_PKCS1_2048_8192_SHA512_ABSENT_PARAMS,
        algorithms::RSA_PSS_2048_8192_SHA256_LEGACY_KEY,
        algorithms::RSA_PSS_2048_8192_SHA384_LEGACY_KEY,
        algorithms::RSA_PSS_2048_8192_SHA512_LEGACY_KEY,
    ],
    mapping: &[
        (SignatureScheme::ECDSA_NISTP256_SHA256, &[algorithms::ECDSA_P256_SHA256]),
        (SignatureScheme::ECDSA_NISTP384_SHA384, &[algorithms::ECDSA_P384_SHA384]),
        (SignatureScheme::ECDSA_NISTP521_SHA512, &[algorithms::ECDSA_P521_SHA512]),
        (SignatureScheme::ED25519, &[algorithms::ED25519]),
        (SignatureScheme::RSA_PSS_SHA256, &[algorithms::RSA_PSS_2048_8192_SHA256_LEGACY_KEY]),
    ],
};

#[derive(Debug)]
pub(super) struct KeyParser;

#[derive(Debug)]
enum KeyPair {
    Ecdsa(EcdsaKeyPair),
    Ed25519(Ed25519KeyPair),
    Rsa(RsaKeyPair),
}

#[derive(Clone, Debug)]
struct HandshakeSigner {
    key_pair: Arc<KeyPair>,
    scheme: SignatureScheme,
}

/// `der` has the format PKCS #8, SEC 1 or PKCS #1.
fn parse_key_pair(der: &[u8]) -> Option<(KeyPair, SignatureScheme)> {
    for (curve, scheme) in [
        (&signature::ECDSA_P256_SHA256_ASN1_SIGNING, SignatureScheme::ECDSA_NISTP256_SHA256),
        (&signature::ECDSA_P384_SHA384_ASN1_SIGNING, SignatureScheme::ECDSA_NISTP384_SHA384),
        (&signature::ECDSA_P521_SHA512_ASN1_SIGNING, SignatureScheme::ECDSA_NISTP521_SHA512),
    ] {
        if let Ok(key) = EcdsaKeyPair::from_private_key_der(curve, der) {
            return Some((KeyPair::Ecdsa(key), scheme));
        }
    }
    // OpenSSL omits the public key, which the checked variant requires.
    if let Ok(key) = Ed25519KeyPair::from_pkcs8_maybe_unchecked(der) {
        return Some((KeyPair::Ed25519(key), SignatureScheme::ED25519));
    }
    let key = RsaKeyPair::from_pkcs8(der).or_else(|_| RsaKeyPair::from_der(der)).ok()?;
    Some((KeyPair::Rsa(key), SignatureScheme::RSA_PSS_SHA256))
}

impl KeyProvider for KeyParser {
    fn load_private_key(&self, key: PrivateKeyDer<'static>) -> Result<Arc<dyn SigningKey>, Error> {
        let key = Zeroizing::new(key);
        let (key_pair, scheme) = parse_key_pair(key.secret_der()).ok_or_else(|| {
            Error::General("the private key is not a supported ECDSA, Ed25519 or RSA key".into())
        })?;
        Ok(Arc::new(HandshakeSigner { key_pair: Arc::new(key_pair), scheme }))
    }
}

impl SigningKey for HandshakeSigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme).then(|| Box::new(self.clone()) as _)
    }

    fn public_key(&self) -> Option<SubjectPublicKeyInfoDer<'_>> {
        let der = match &*self.key_pair {
            KeyPair::Ecdsa(key) => key.public_key().as_der(),
            KeyPair::Ed25519(key) => key.public_key().as_der(),
            KeyPair::Rsa(key) => key.public_key().as_der(),
        };
        Some(der.ok()?.as_ref().to_vec().into())
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        match *self.key_pair {
            KeyPair::Ecdsa(_) => SignatureAlgorithm::ECDSA,
            KeyPair::Ed25519(_) => SignatureAlgorithm::ED25519,
            KeyPair::Rsa(_) => SignatureAlgorithm::RSA,
        }
    }
}

impl Signer for HandshakeSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        let rng = SystemRandom::new();
        let copy_bytes = |signature: signature::Signature| signature.as_ref().to_vec();
        let result = match &*self.key_pair {
            KeyPair::Ecdsa(key) => key.sign(&rng, message).map(copy_bytes),
            KeyPair::Ed25519(key) => key.try_sign(message).map(copy_bytes),
            KeyPair::Rsa(key) => {
                let mut bytes = vec![0; key.public_modulus_len()];
                key.sign(&signature::RSA_PSS_SHA256, &rng, message, &mut bytes).map(|()| bytes)
            }
        };
        result.map_err(|_| Error::General(format!("cannot sign with {:?}", self.scheme)))
    }

    fn scheme(&self) -> SignatureScheme {
        self.scheme
    }
}
