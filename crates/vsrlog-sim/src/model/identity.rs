//! Equality and hashing of a model's states.

/// Implements `PartialEq` and `Hash` for `$state` through its `get_identity` method, which omits the
/// replicas' names and returns byte slices. Each is hashed in one call.
macro_rules! implement_identity {
    ($state:ty) => {
        impl PartialEq for $state {
            fn eq(&self, other: &Self) -> bool {
                self.get_identity() == other.get_identity()
            }
        }

        impl std::hash::Hash for $state {
            fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
                self.get_identity().hash(hasher);
            }
        }
    };
}
pub(super) use implement_identity;
