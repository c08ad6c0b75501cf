//! The balance digest of [`crate::wire`].
//!
//! It is linear in the totals, so a transfer updates it without reading anything else, and it is a sum
//! over accounts, so it does not depend on their order in any table.

pub(super) use crate::records::mix_bits;

const DEBIT_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
const CREDIT_FACTOR: u64 = 0xc2b2_ae3d_27d4_eb4f;

/// Returns what creating an account adds to the digest.
pub(super) fn compute_account_term(id: u128) -> u64 {
    mix_bits(id as u64 ^ mix_bits((id >> 64) as u64)) | 1
}

/// Returns what a successful transfer adds to the digest.
#[inline]
pub(super) fn compute_transfer_term([debit_id, credit_id]: [u128; 2], amount: u64) -> u64 {
    let debit_weight = compute_account_term(debit_id).wrapping_mul(DEBIT_FACTOR);
    let credit_weight = compute_account_term(credit_id).wrapping_mul(CREDIT_FACTOR);
    debit_weight.wrapping_add(credit_weight).wrapping_mul(amount)
}
