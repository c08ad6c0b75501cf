# A forked child could not connect on an inherited event loop

**Found by.** An independent tester (a model).

**How it showed.** A new client raised `ForkError`.

**Cause.** The child reused the parent's notifier for that loop.

**Fix.** A fork clears the table of notifiers. The inherited reader stays registered and does nothing, because removing
it would change the epoll instance that the parent shares.

**Test.** `test_child_connects_on_the_inherited_event_loop`.
