package vsrlog;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;

/** The settings of a client. Each method returns a changed copy. */
public final class ClientOptions {
    /** Calls fail after 30 seconds, and connecting after 10. */
    public static final ClientOptions DEFAULT = new ClientOptions(0, 0, 0, 0, null);

    // Zero selects the default of the native library.
    private final long timeoutNs;
    private final long connectTimeoutNs;
    private final long maxPendingBytes;
    private final int flags;
    private final String group;

    private ClientOptions(long timeoutNs, long connectTimeoutNs, long maxPendingBytes, int flags, String group) {
        this.timeoutNs = timeoutNs;
        this.connectTimeoutNs = connectTimeoutNs;
        this.maxPendingBytes = maxPendingBytes;
        this.flags = flags;
        this.group = group;
    }

    /** Sets the time after which a call fails. */
    public ClientOptions withTimeout(Duration timeout) {
        return new ClientOptions(convertDuration("timeout", timeout), connectTimeoutNs, maxPendingBytes, flags, group);
    }

    /** Sets the time after which connecting fails. */
    public ClientOptions withConnectTimeout(Duration timeout) {
        return new ClientOptions(timeoutNs, convertDuration("connectTimeout", timeout), maxPendingBytes, flags, group);
    }

    /** Sets the most bytes that incomplete calls may hold. */
    public ClientOptions withMaxPendingBytes(long size) {
        if (size <= 0) {
            throw new IllegalArgumentException("maxPendingBytes is " + size + ", expected at least 1");
        }
        return new ClientOptions(timeoutNs, connectTimeoutNs, size, flags, group);
    }

    /** Selects the operator's certificate. */
    public ClientOptions withOperatorRole() {
        return new ClientOptions(timeoutNs, connectTimeoutNs, maxPendingBytes, flags | ConnectSettings.OPERATOR, group);
    }

    /** Selects the group to open, if the configuration file is that of a deployment. */
    public ClientOptions withGroup(String name) {
        return new ClientOptions(timeoutNs, connectTimeoutNs, maxPendingBytes, flags, Objects.requireNonNull(name));
    }

    /** Returns the text that follows the settings of a connect call. */
    String toTarget(Path configPath) {
        return group == null ? configPath.toString() : configPath + "\0" + group;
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
