/**
 * The clients of vsrlog's plain log and of the ledger fernhollow.
 *
 * <p>The jar contains the Rust clients, which retry, fail over and execute each write at most once. A call starts when
 * its method is called, and its future fails with a {@link vsrlog.VsrlogException}. Cancelling a future does not stop
 * its call. A field of the type {@code long} or {@code int} is unsigned.
 */
package vsrlog;
