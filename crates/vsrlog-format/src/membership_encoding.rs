//! The encoding of a [`Membership`] in the superblock, in a `Reconfigure` entry and on the wire.

use serde::{Deserialize, Serialize};

use crate::quorum::{FirstView, InvalidMembership, Member, Membership, MembershipRecord};
use crate::types::{Epoch, ReplicaSet};

/// A membership as release 0.1.0 encoded it, with `postcard`.
#[derive(Serialize, Deserialize)]
pub struct FirstFormatMembership {
    epoch: Epoch,
    version: u32,
    members: Vec<Member>,
    previous_voters: ReplicaSet,
    first_view: FirstView,
}

impl From<Membership> for FirstFormatMembership {
    fn from(membership: Membership) -> Self {
        let MembershipRecord { epoch, version, members, previous_voters, first_view, .. } =
            membership.into();
        Self { epoch, version, members, previous_voters, first_view }
    }
}

impl TryFrom<FirstFormatMembership> for Membership {
    type Error = InvalidMembership;

    fn try_from(membership: FirstFormatMembership) -> Result<Self, InvalidMembership> {
        let FirstFormatMembership { epoch, version, members, previous_voters, first_view } =
            membership;
        let defaults = MembershipRecord::default();
        MembershipRecord { epoch, version, members, previous_voters, first_view, ..defaults }
            .try_into()
    }
}

impl Membership {
    /// Returns the encoding on disk and on the wire: the first format, then the tie-breakers of this
    /// epoch and the previous one unless both are empty, and then the rollback tolerance if there is one.
    /// With a far region or after a failover, the tie-breakers, the optional tolerance and those two fields are all present.
    pub fn encode(&self) -> Vec<u8> {
        let bytes = postcard::to_stdvec(&FirstFormatMembership::from(self.clone()));
        let mut bytes = bytes.expect("a vector has no size limit");
        let MembershipRecord { tie_breakers, previous_tie_breakers, .. } = self.clone().into();
        let far_fields = (self.find_far_region(), self.find_promoted_epoch());
        if far_fields != (None, None) {
            let tolerance = self.find_rollback_tolerance();
            let fields = (tie_breakers, previous_tie_breakers, tolerance, far_fields);
            return postcard::to_extend(&fields, bytes).expect("a vector has no size limit");
        }
        if tie_breakers.0 | previous_tie_breakers.0 != 0 {
            bytes = postcard::to_extend(&(tie_breakers, previous_tie_breakers), bytes)
                .expect("a vector has no size limit");
        }
        bytes.extend(self.find_rollback_tolerance());
        bytes
    }

    /// Decodes what [`Membership::encode`] returns, or returns `None` if `bytes` are anything else.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (first_format, remainder) =
            postcard::take_from_bytes::<FirstFormatMembership>(bytes).ok()?;
        let ((tie_breakers, previous_tie_breakers), remainder) = match remainder {
            [] | [_] => (Default::default(), remainder),
            _ => postcard::take_from_bytes(remainder).ok()?,
        };
        let (rollback_tolerance, far_region, promoted_epoch) = match *remainder {
            [] => (None, None, None),
            [tolerance] => (Some(tolerance), None, None),
            _ => match postcard::take_from_bytes(remainder).ok()? {
                (fields @ ((_, Some(_), _) | (_, _, Some(_))), []) => fields,
                _ => return None,
            },
        };
        let record = Self::try_from(first_format).ok()?.into();
        MembershipRecord {
            rollback_tolerance,
            tie_breakers,
            previous_tie_breakers,
            far_region,
            promoted_epoch,
            ..record
        }
        .try_into()
        .ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn far_region_and_failover_are_encoded() {
        let mut record = MembershipRecord::from(Membership::new(Epoch(7), vec![0, 1]).unwrap());
        record.members[1].role = crate::quorum::MemberRole::Standby;
        let (replicas, attach_epoch) = (ReplicaSet(0b10), Epoch(5));
        record.far_region =
            Some(crate::far_region::FarRegion { replicas, max_lag_ops: 0, attach_epoch });
        for rollback_tolerance in [None, Some(0)] {
            let attached =
                Membership::try_from(MembershipRecord { rollback_tolerance, ..record.clone() })
                    .unwrap();
            for membership in [attached.create_failover_membership().unwrap(), attached] {
                assert_eq!(Membership::decode(&[membership.encode(), vec![0]].concat()), None);
                assert_eq!(Membership::decode(&membership.encode()), Some(membership));
            }
        }
    }

    #[test]
    fn both_encodings_are_decoded() {
        let membership = Membership::new(Epoch(u32::MAX), vec![0, 1]).unwrap();
        let first_format = [0xff, 0xff, 0xff, 0xff, 0x0f, 1, 2, 0, 0, 0, 0, 1, 1, 0, 0, 0, 0];
        assert_eq!(Membership::decode(&first_format), Some(membership.clone()));

        let record = MembershipRecord { rollback_tolerance: Some(2), ..membership.into() };
        let membership = Membership::try_from(record).unwrap();
        assert_eq!(Membership::decode(&membership.encode()), Some(membership.clone()));

        for rollback_tolerance in [None, Some(0)] {
            let (previous_tie_breakers, record) = (ReplicaSet(0x4100), membership.clone().into());
            let record = MembershipRecord { rollback_tolerance, previous_tie_breakers, ..record };
            let membership = Membership::try_from(record).unwrap();
            assert_eq!(Membership::decode(&membership.encode()), Some(membership));
        }
    }
}
