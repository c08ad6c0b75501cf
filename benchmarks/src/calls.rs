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
    pub(crate) fn get_call_count(&self) -> usize {
        self.calls.len()
    }

    /// The client must send the request whether or not `call` is polled.
    pub(crate) fn add_call(&mut self, due_time: Instant, call: impl Future<Output = T> + 'static) {
        if self.calls.is_empty() {
            self.needs_poll.0.store(true, Ordering::Release);
        }
        self.calls.push_back((due_time, Box::pin(call)));
    }

    /// Passes the due time and the result of each complete call to `handle_result`.
    pub(crate) fn poll_results(
        &mut self,
        mut handle_result: impl FnMut(Instant, T) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let flag = &self.needs_poll.0;
        if !(flag.load(Ordering::Relaxed) && flag.swap(false, Ordering::Acquire)) {
            return Ok(());
        }
        let waker = Waker::from(Arc::clone(&self.needs_poll));
        while let Some((due_time, call)) = self.calls.front_mut()
            && let Poll::Ready(result) = call.as_mut().poll(&mut Context::from_waker(&waker))
        {
            handle_result(*due_time, result)?;
            self.calls.pop_front();
        }
        Ok(())
    }
}
