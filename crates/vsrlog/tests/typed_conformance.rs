//! `check_conformance` reports the typed values that a replica would refuse.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vsrlog::testing::{Rng, Workload, check_conformance};
use vsrlog::{ApplyContext, StateMachine, TypedStateMachine, encode_input};

trait Value: Clone + Default + PartialEq + Serialize + DeserializeOwned + Send + 'static {}
impl<T: Clone + Default + PartialEq + Serialize + DeserializeOwned + Send + 'static> Value for T {}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Service<S, R, A>(S, std::marker::PhantomData<(R, A)>);

impl<S: Value, R: Value, A: Value> TypedStateMachine for Service<S, R, A> {
    const NAME: &'static str = "test";

    type Request = ();
    type Reply = R;
    type Query = ();
    type Answer = A;

    fn apply_request(&mut self, _: &ApplyContext, (): ()) -> R {
        R::default()
    }

    fn answer_query(&self, (): ()) -> A {
        A::default()
    }
}

struct EmptyInputs;

impl<S: StateMachine> Workload<S> for EmptyInputs {
    fn create_request(&mut self, _: &mut Rng) -> Vec<u8> {
        encode_input(&()).unwrap()
    }

    fn create_query(&mut self, _: &mut Rng) -> Vec<u8> {
        encode_input(&()).unwrap()
    }
}

fn check_service<S: Value, R: Value, A: Value>() -> Result<(), String> {
    check_conformance(1, Service::<S, R, A>::default, EmptyInputs)
        .map_err(|error| error.observation)
}

#[derive(Clone, Serialize, Deserialize)]
struct Cached<const IS_COMPARED: bool> {
    #[serde(skip)]
    cache: u64,
}

impl<const IS_COMPARED: bool> Default for Cached<IS_COMPARED> {
    fn default() -> Self {
        Self { cache: 1 }
    }
}

impl<const IS_COMPARED: bool> PartialEq for Cached<IS_COMPARED> {
    fn eq(&self, other: &Self) -> bool {
        !IS_COMPARED || self.cache == other.cache
    }
}

#[test]
fn compared_cache_is_reported_with_its_remedy() {
    for result in [
        check_service::<Cached<true>, (), ()>(),
        check_service::<(), Cached<true>, ()>(),
        check_service::<(), (), Cached<true>>(),
    ] {
        let message = result.unwrap_err();
        assert!(message.contains("implement `PartialEq` to ignore it"), "{message}");
    }
    check_service::<Cached<false>, Cached<false>, Cached<false>>().unwrap();
}

#[test]
fn nan_conforms() {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Mean(f64);
    impl Default for Mean {
        fn default() -> Self {
            Self(f64::NAN)
        }
    }
    check_service::<Mean, Mean, Mean>().unwrap();
}
