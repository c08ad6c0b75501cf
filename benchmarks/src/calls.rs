//! Adapts a client that returns futures to the load generator, which polls.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

type Call<T> = Pin<Box<dyn Future<Output = T>>>;

/// The incomplete calls of one session, which answers them in order.
pub(crate) struct OrderedCalls<T> {
    calls: VecDeque<(Instant, Call<T>)>,
    /// Polling only after a wake-up keeps the spinning generator off the client's locks.
    needs_poll: Arc<Flag>,
}

struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Release);
    }
}

impl<T> Default for OrderedCalls<T> {
    fn default() -> Self {
        Self { calls: VecDeque::new(), needs_poll: Arc::new(Flag(AtomicBool::new(false))) }
    }
}

impl<T> OrderedCalls<T> {
    /// The client must send the request whether or not `call` is polled.
    pub(crate) fn add_call(&mut self, due_time: Instant, call: impl Future<Output = T> + 'static) {
        if self.calls.is_empty() {
            self.needs_poll.0.store(true, Ordering::Release);
        }
        self.calls.push_back((due_time, Box::pin(call)));
    }

    /// Appends the due time of each complete call, and fails if `check_result` does.
    pub(crate) fn poll_replies(
        &mut self,
        due_times: &mut Vec<Instant>,
        mut check_result: impl FnMut(T) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let flag = &self.needs_poll.0;
        if !(flag.load(Ordering::Relaxed) && flag.swap(false, Ordering::Acquire)) {
            return Ok(());
        }
        let waker = Waker::from(Arc::clone(&self.needs_poll));
        while let Some((due_time, call)) = self.calls.front_mut()
            && let Poll::Ready(result) = call.as_mut().poll(&mut Context::from_waker(&waker))
        {
            check_result(result)?;
            due_times.push(*due_time);
            self.calls.pop_front();
        }
        Ok(())
    }
}

/// Several sessions of the client type `C`, whose calls return `T`. There is at least one.
pub(crate) struct Sessions<C, T>(Vec<(C, OrderedCalls<T>)>);

impl<C, T> Sessions<C, T> {
    pub(crate) fn connect(
        session_count: u8,
        connect_client: impl Fn() -> anyhow::Result<C>,
    ) -> anyhow::Result<Self> {
        let sessions = (0..session_count).map(|_| Ok((connect_client()?, OrderedCalls::default())));
        sessions.collect::<anyhow::Result<_>>().map(Self)
    }

    pub(crate) fn get_first_client(&self) -> &C {
        &self.0[0].0
    }

    /// Returns the session with the fewest incomplete calls.
    pub(crate) fn select_session(&mut self) -> &mut (C, OrderedCalls<T>) {
        self.0.iter_mut().min_by_key(|(_, calls)| calls.calls.len()).expect("there is a session")
    }

    /// Calls [`OrderedCalls::poll_replies`] for each session.
    pub(crate) fn poll_replies(
        &mut self,
        due_times: &mut Vec<Instant>,
        mut check_result: impl FnMut(T) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.0
            .iter_mut()
            .try_for_each(|(_, calls)| calls.poll_replies(due_times, &mut check_result))
    }
}
