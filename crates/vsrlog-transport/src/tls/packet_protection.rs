//! The packet and header protection of RFC 9001 with AES-128-GCM, and the key of stateless resets.

use aws_lc_rs::aead::{self, AES_128_GCM, Aad, LessSafeKey, UnboundKey};
use aws_lc_rs::hmac;
use bytes::BytesMut;
use quinn_proto::crypto::{self, CryptoError};
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
    Nonce, OutboundOpaqueMessage, OutboundPlainMessage, Tls13AeadAlgorithm,
    UnsupportedOperationError,
};
use rustls::{ConnectionTrafficSecrets, Error, quic};

/// The limits of RFC 9001, section 6.6. Quinn updates a key before it reaches the first.
pub(super) const MAX_ENCRYPTED_PACKET_COUNT: u64 = 1 << 23;
const MAX_INVALID_PACKET_COUNT: u64 = 1 << 52;
const MAX_PACKET_NUMBER_SIZE: usize = 4;
const LONG_HEADER_BIT: u8 = 0x80;

pub(super) struct Aes128Gcm;

impl quic::Algorithm for Aes128Gcm {
    fn packet_key(&self, key: AeadKey, iv: Iv) -> Box<dyn quic::PacketKey> {
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("key has aead_key_len bytes");
        Box::new(PayloadCipher { key: LessSafeKey::new(key), iv })
    }

    fn header_protection_key(&self, key: AeadKey) -> Box<dyn quic::HeaderProtectionKey> {
        let key = aead::quic::HeaderProtectionKey::new(&aead::quic::AES_128, key.as_ref());
        Box::new(HeaderCipher(key.expect("key has aead_key_len bytes")))
    }

    fn aead_key_len(&self) -> usize {
        AES_128_GCM.key_len()
    }
}

struct PayloadCipher {
    key: LessSafeKey,
    iv: Iv,
}

impl PayloadCipher {
    fn compute_nonce(&self, packet_number: u64) -> aead::Nonce {
        aead::Nonce::assume_unique_for_key(Nonce::new(&self.iv, packet_number).0)
    }
}

impl quic::PacketKey for PayloadCipher {
    fn encrypt_in_place(
        &self,
        number: u64,
        header: &[u8],
        payload: &mut [u8],
    ) -> Result<quic::Tag, Error> {
        let nonce = self.compute_nonce(number);
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), payload);
        Ok(tag.map_err(|_| Error::EncryptError)?.as_ref().into())
    }

    fn decrypt_in_place<'a>(
        &self,
        number: u64,
        header: &[u8],
        payload: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        let result = self.key.open_in_place(self.compute_nonce(number), Aad::from(header), payload);
        Ok(result.map_err(|_| Error::DecryptError)?)
    }

    fn tag_len(&self) -> usize {
        AES_128_GCM.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        MAX_ENCRYPTED_PACKET_COUNT
    }

    fn integrity_limit(&self) -> u64 {
        MAX_INVALID_PACKET_COUNT
    }
}

struct HeaderCipher(aead::quic::HeaderProtectionKey);

impl HeaderCipher {
    /// Adds or removes the mask of section 5.4.1. `number` starts with the packet number, whose size is in the plain `flags`.
    fn toggle_mask(
        &self,
        sample: &[u8],
        flags: &mut u8,
        number: &mut [u8],
        is_masked: bool,
    ) -> Result<(), Error> {
        let [flags_mask, number_mask @ ..] =
            self.0.new_mask(sample).map_err(|_| Error::DecryptError)?;
        let protected_bits = if *flags & LONG_HEADER_BIT == 0 { 0x1f } else { 0x0f };
        let toggled_flags = *flags ^ (flags_mask & protected_bits);
        let plain_flags = if is_masked { toggled_flags } else { *flags };
        let number_size = usize::from(plain_flags & 0b11) + 1;
        number.iter_mut().zip(&number_mask[..number_size]).for_each(|(byte, mask)| *byte ^= mask);
        *flags = toggled_flags;
        Ok(())
    }
}

impl quic::HeaderProtectionKey for HeaderCipher {
    fn encrypt_in_place(
        &self,
        sample: &[u8],
        flags: &mut u8,
        number: &mut [u8],
    ) -> Result<(), Error> {
        self.toggle_mask(sample, flags, number, false)
    }

    fn decrypt_in_place(
        &self,
        sample: &[u8],
        flags: &mut u8,
        number: &mut [u8],
    ) -> Result<(), Error> {
        self.toggle_mask(sample, flags, number, true)
    }

    fn sample_len(&self) -> usize {
        self.0.algorithm().sample_len()
    }
}

/// A key that rustls has derived, with the interface of quinn.
pub(super) struct DerivedKey<K: ?Sized>(pub(super) Box<K>);

impl crypto::PacketKey for DerivedKey<dyn quic::PacketKey> {
    fn encrypt(&self, number: u64, packet: &mut [u8], header_size: usize) {
        let (content, tag) = packet.split_at_mut(packet.len() - self.tag_len());
        let (header, payload) = content.split_at_mut(header_size);
        let result = self.0.encrypt_in_place(number, header, payload);
        tag.copy_from_slice(result.expect("payload is within the size limit of AES-GCM").as_ref());
    }

    fn decrypt(
        &self,
        number: u64,
        header: &[u8],
        payload: &mut BytesMut,
    ) -> Result<(), CryptoError> {
        let size = self.0.decrypt_in_place(number, header, payload).or(Err(CryptoError))?.len();
        payload.truncate(size);
        Ok(())
    }

    fn tag_len(&self) -> usize {
        self.0.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.0.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.0.integrity_limit()
    }
}

impl DerivedKey<dyn quic::HeaderProtectionKey> {
    /// Returns the sample, the flags and the bytes that may hold the packet number. Quinn has checked the size of `packet`.
    fn split_packet<'a>(
        &self,
        number_offset: usize,
        packet: &'a mut [u8],
    ) -> (&'a [u8], &'a mut u8, &'a mut [u8]) {
        let (header, remainder) = packet.split_at_mut(number_offset);
        let (number, payload) = remainder.split_at_mut(MAX_PACKET_NUMBER_SIZE);
        (&payload[..self.0.sample_len()], &mut header[0], number)
    }
}

impl crypto::HeaderKey for DerivedKey<dyn quic::HeaderProtectionKey> {
    fn decrypt(&self, number_offset: usize, packet: &mut [u8]) {
        let (sample, flags, number) = self.split_packet(number_offset, packet);
        self.0.decrypt_in_place(sample, flags, number).expect("sample has sample_len bytes");
    }

    fn encrypt(&self, number_offset: usize, packet: &mut [u8]) {
        let (sample, flags, number) = self.split_packet(number_offset, packet);
        self.0.encrypt_in_place(sample, flags, number).expect("sample has sample_len bytes");
    }

    fn sample_size(&self) -> usize {
        self.0.sample_len()
    }
}

/// QUIC has no TLS records, but rustls creates their ciphers anyway.
struct DisabledRecordCipher;

impl Tls13AeadAlgorithm for Aes128Gcm {
    fn encrypter(&self, _: AeadKey, _: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(DisabledRecordCipher)
    }

    fn decrypter(&self, _: AeadKey, _: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(DisabledRecordCipher)
    }

    fn key_len(&self) -> usize {
        AES_128_GCM.key_len()
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

impl MessageEncrypter for DisabledRecordCipher {
    fn encrypt(&mut self, _: OutboundPlainMessage, _: u64) -> Result<OutboundOpaqueMessage, Error> {
        Err(Error::EncryptError)
    }

    fn encrypted_payload_len(&self, payload_size: usize) -> usize {
        payload_size
    }
}

impl MessageDecrypter for DisabledRecordCipher {
    fn decrypt<'a>(
        &mut self,
        _: InboundOpaqueMessage<'a>,
        _: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        Err(Error::DecryptError)
    }
}

/// Signs stateless resets. Quinn's own implementation for `hmac::Key` is absent if the program enables its feature `ring`.
pub(crate) struct ResetKey(hmac::Key);

impl ResetKey {
    pub(crate) fn new(secret: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, secret))
    }
}

impl crypto::HmacKey for ResetKey {
    fn sign(&self, message: &[u8], signature: &mut [u8]) {
        signature.copy_from_slice(hmac::sign(&self.0, message).as_ref());
    }

    fn signature_len(&self) -> usize {
        self.0.algorithm().digest_algorithm().output_len()
    }

    fn verify(&self, message: &[u8], signature: &[u8]) -> Result<(), CryptoError> {
        hmac::verify(&self.0, message, signature).or(Err(CryptoError))
    }
}
