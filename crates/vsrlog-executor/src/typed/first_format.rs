//! The typed calls of release 0.1.0, which a replica replays from its log. A request is the `postcard`
//! encoding of its value, followed by the checksum of its shape.

use serde::Serialize;
use serde::de::DeserializeOwned;
use vsrlog_value::decode_postcard;

use super::Outcome;
use super::shape::compute_shape_checksum;

pub(super) fn decode_input<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    let (bytes, expected) = bytes.split_last_chunk().ok_or("the shape checksum is missing")?;
    let value = decode_postcard(bytes).map_err(|error| error.to_string())?;
    if compute_shape_checksum(&value).map_err(|error| error.to_string())? != *expected {
        return Err("they were encoded with other variant names, field names or field types".into());
    }
    Ok(value)
}

/// Replicas compare replies, so this must yield the bytes that release 0.1.0 did.
pub(super) fn encode_output(output: impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&Outcome::FirstFormatValue(output)).unwrap_or_else(|_| {
        let message = "the replica cannot encode its Reply or Answer with postcard";
        Outcome::InvalidOutput(message.to_owned()).encode()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state_machine::{ApplyContext, StateMachine};
    use crate::typed::{TypedStateMachine, decode_output};

    #[derive(Clone, PartialEq, Serialize, serde::Deserialize)]
    struct Increment;

    impl TypedStateMachine for Increment {
        const NAME: &'static str = "test";

        type Request = u32;
        type Reply = (u32, char);
        type Query = u32;
        type Answer = ();

        fn apply_request(&mut self, _: &ApplyContext, number: u32) -> (u32, char) {
            (number + 1, 'a')
        }

        fn answer_query(&self, _: u32) {}
    }

    #[test]
    fn old_request_gets_its_old_reply_and_is_accepted_only_from_the_log() {
        let request = [&[7][..], &compute_shape_checksum(&7_u32).unwrap()].concat();
        let context = ApplyContext::new(Default::default(), Default::default());
        assert_eq!(Increment.apply(&context, &request), [0, 8, 1, b'a']);
        assert_eq!(Increment.get_replay_validator().unwrap()(&request, 1), Ok(()));
        assert!(Increment.get_request_validator().unwrap()(&request, 1).is_err());
        let error = decode_output::<()>(&Increment.read(&request)).unwrap_err();
        assert!(error.message.contains("the replica cannot decode"), "{error}");
    }
}
