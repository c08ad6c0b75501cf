package vsrlog;

import java.time.Duration;

/** The settings of a client. Each method returns a changed copy. */
public final class ClientOptions {
    /** Calls fail after 30 seconds, and connecting after 10. */
    public static final ClientOptions DEFAULT = new ClientOptions(0, 0, 0, 0);

    // Zero selects the default of the native library.
    private final long timeoutNs;
    private final long connectTimeoutNs;
    private final long maxPendingBytes;
    private final int flags;

    private ClientOptions(long timeoutNs, long connectTimeoutNs, long maxPendingBytes, int flags) {
        this.timeoutNs = timeoutNs;
        this.connectTimeoutNs = connectTimeoutNs;
        this.maxPendingBytes = maxPendingBytes;
        this.flags = flags;
    }

    /** Sets the time after which a call fails. */
    public ClientOptions withTimeout(Duration timeout) {
        return new ClientOptions(convertDuration("timeout", timeout), connectTimeoutNs, maxPendingBytes, flags);
    }

    /** Sets the time after which connecting fails. */
    public ClientOptions withConnectTimeout(Duration timeout) {
        return new ClientOptions(timeoutNs, convertDuration("connectTimeout", timeout), maxPendingBytes, flags);
    }

    /** Sets the most bytes that incomplete calls may hold. */
    public ClientOptions withMaxPendingBytes(long size) {
        if (size <= 0) {
            throw new IllegalArgumentException("maxPendingBytes is " + size + ", expected at least 1");
        }
        return new ClientOptions(timeoutNs, connectTimeoutNs, size, flags);
    }

    /** Selects the operator's certificate. */
    public ClientOptions withOperatorRole() {
        return new ClientOptions(timeoutNs, connectTimeoutNs, maxPendingBytes, flags | ConnectSettings.OPERATOR);
    }

    ConnectSettings toSettings() {
        return new ConnectSettings(timeoutNs, connectTimeoutNs, maxPendingBytes, ConnectSettings.ABI_VERSION, flags);
    }

    private static long convertDuration(String name, Duration duration) {
        if (duration.isNegative() || duration.isZero() || duration.compareTo(Duration.ofNanos(Long.MAX_VALUE)) > 0) {
            throw new IllegalArgumentException(name + " is " + duration + ", expected 1 ns to 292 years");
        }
        return duration.toNanos();
    }
}
