package vsrlog;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The position of a record or a transfer. Positions increase along the log, but are not consecutive.
 *
 * <p>Store all three fields, or the result of {@link #toString}. If the cluster no longer has the history that led to the
 * position, a subscription then fails instead of skipping items. Comparisons ignore the timeline.
 *
 * @param op The op that holds the item.
 * @param index The index among the items of that op.
 * @param timeline Identifies the history before the position. With 0, the position is valid in any history.
 */
public record Position(long op, int index, int timeline) implements Comparable<Position>, Serializable {
    /** It precedes every item. As the position of the last record, it means that there has been none. */
    public static final Position ZERO = new Position(0, 0);

    static final int BYTES = 16;

    private static final Pattern TEXT_PATTERN = Pattern.compile("([0-9]+)(?:\\.([0-9]+))?(?:@([0-9a-fA-F]{8}))?");

    /** Creates a position without a timeline. */
    public Position(long op, int index) {
        this(op, index, 0);
    }

    /** Reads the result of {@link #toString}, or an op. Throws {@link IllegalArgumentException} for any other text. */
    public static Position parseText(String text) {
        Matcher parts = TEXT_PATTERN.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException("text is \"" + text + "\", expected OP, OP.INDEX or OP.INDEX@TIMELINE");
        }
        return new Position(
                Long.parseUnsignedLong(parts.group(1)),
                parts.group(2) == null ? 0 : Integer.parseUnsignedInt(parts.group(2)),
                parts.group(3) == null ? 0 : Integer.parseUnsignedInt(parts.group(3), 16));
    }

    /** Returns the position from which a subscription continues after the item at this one. */
    public Position toNext() {
        return index == -1 ? this : new Position(op, index + 1, timeline);
    }

    /** Returns the position after all items of this one's op. */
    public Position toNextOp() {
        return new Position(op == -1 ? op : op + 1, 0, timeline);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Position position && compareTo(position) == 0;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(op) + index;
    }

    @Override
    public int compareTo(Position other) {
        return op == other.op ? Integer.compareUnsigned(index, other.index) : Long.compareUnsigned(op, other.op);
    }

    /** Returns the form OP.INDEX@TIMELINE, or OP.INDEX without a timeline, which the commands accept. */
    @Override
    public String toString() {
        String text = Long.toUnsignedString(op) + "." + Integer.toUnsignedString(index);
        return timeline == 0 ? text : text + String.format("@%08x", timeline);
    }

    static Position readFrom(ByteBuffer buffer, int offset) {
        return new Position(buffer.getLong(offset), buffer.getInt(offset + 8), buffer.getInt(offset + 12));
    }

    void writeTo(ByteBuffer buffer, int offset) {
        buffer.putLong(offset, op).putInt(offset + 8, index).putInt(offset + 12, timeline);
    }
}
