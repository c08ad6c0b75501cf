//! The encoding of a table's keys.

use vsrlog_executor::timer::Deadline;
use vsrlog_format::types::OpNumber;

/// A type whose encodings have the order of its values, and of which none is a prefix of another.
pub trait Key: Sized {
    /// Appends the encoding to `bytes`.
    fn encode_key(&self, bytes: &mut Vec<u8>);

    /// Removes an encoding from the start of `bytes`, and returns its value.
    fn take_key(bytes: &mut &[u8]) -> Option<Self>;
}

macro_rules! implement_for_integers {
    ($($type:ty),*) => {$(
        impl Key for $type {
            fn encode_key(&self, bytes: &mut Vec<u8>) {
                bytes.extend((self ^ Self::MIN).to_be_bytes());
            }

            fn take_key(bytes: &mut &[u8]) -> Option<Self> {
                let encoding = bytes.split_off(..size_of::<Self>())?;
                Some(Self::from_be_bytes(encoding.try_into().ok()?) ^ Self::MIN)
            }
        }
    )*};
}
implement_for_integers!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128);

macro_rules! implement_for_newtypes {
    ($($type:ty),*) => {$(
        impl Key for $type {
            fn encode_key(&self, bytes: &mut Vec<u8>) {
                self.0.encode_key(bytes);
            }

            fn take_key(bytes: &mut &[u8]) -> Option<Self> {
                Key::take_key(bytes).map(Self)
            }
        }
    )*};
}
implement_for_newtypes!(Deadline, OpNumber);

macro_rules! implement_for_tuples {
    ($(($($type:ident $index:tt),+)),*) => {$(
        impl<$($type: Key),+> Key for ($($type,)+) {
            fn encode_key(&self, bytes: &mut Vec<u8>) {
                $(self.$index.encode_key(bytes);)+
            }

            fn take_key(bytes: &mut &[u8]) -> Option<Self> {
                Some(($($type::take_key(bytes)?,)+))
            }
        }
    )*};
}
implement_for_tuples!((A 0, B 1), (A 0, B 1, C 2), (A 0, B 1, C 2, D 3));

/// The key of a table with a single value.
impl Key for () {
    fn encode_key(&self, _: &mut Vec<u8>) {}

    fn take_key(_: &mut &[u8]) -> Option<Self> {
        Some(())
    }
}

/// A zero byte becomes `00 01`, and `00 00` ends the string.
fn encode_string(string: &[u8], bytes: &mut Vec<u8>) {
    for &byte in string {
        bytes.push(byte);
        bytes.extend((byte == 0).then_some(1));
    }
    bytes.extend([0, 0]);
}

impl Key for Vec<u8> {
    fn encode_key(&self, bytes: &mut Vec<u8>) {
        encode_string(self, bytes);
    }

    fn take_key(bytes: &mut &[u8]) -> Option<Self> {
        let mut string = Vec::new();
        loop {
            let byte = *bytes.split_off_first()?;
            if byte == 0 && *bytes.split_off_first()? == 0 {
                return Some(string);
            }
            string.push(byte);
        }
    }
}

impl Key for String {
    fn encode_key(&self, bytes: &mut Vec<u8>) {
        encode_string(self.as_bytes(), bytes);
    }

    fn take_key(bytes: &mut &[u8]) -> Option<Self> {
        Self::from_utf8(Key::take_key(bytes)?).ok()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    type TestKey = (Vec<u8>, i8, String, u64);

    fn create_keys() -> impl Strategy<Value = TestKey> {
        (prop::collection::vec(0..3_u8, 0..3), -2..2_i8, "[\\x00a\u{e9}]{0,2}", any::<u64>())
    }

    proptest! {
        #[test]
        fn encodings_keep_the_order_and_the_value(first in create_keys(), second in create_keys()) {
            let (mut first_bytes, mut second_bytes) = (Vec::new(), Vec::new());
            first.encode_key(&mut first_bytes);
            second.encode_key(&mut second_bytes);
            prop_assert_eq!(first_bytes.cmp(&second_bytes), first.cmp(&second));
            prop_assert_eq!(TestKey::take_key(&mut &first_bytes[..]), Some(first));
        }
    }
}
