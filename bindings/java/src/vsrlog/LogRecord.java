package vsrlog;

import java.util.Arrays;
import java.util.Objects;

/**
 * A committed record of a plain log.
 *
 * @param position Where the record is.
 * @param timestampNs The time at which the primary ordered its op, in Unix nanoseconds.
 * @param body The content.
 */
public record LogRecord(Position position, long timestampNs, byte[] body) {
    @Override
    public boolean equals(Object other) {
        return other instanceof LogRecord record
                && position.equals(record.position)
                && timestampNs == record.timestampNs
                && Arrays.equals(body, record.body);
    }

    @Override
    public int hashCode() {
        return Objects.hash(position, timestampNs);
    }
}
