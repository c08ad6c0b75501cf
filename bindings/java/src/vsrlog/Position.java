package vsrlog;

import java.io.Serializable;
import java.nio.ByteBuffer;

/**
 * The position of a record or a transfer. Positions increase along the log, but are not consecutive.
 *
 * @param op The op that holds the item.
 * @param index The index among the items of that op.
 */
public record Position(long op, int index) implements Comparable<Position>, Serializable {
    /** It precedes every item. As the position of the last record, it means that there has been none. */
    public static final Position ZERO = new Position(0, 0);

    static final int BYTES = 16;

    /** Returns the position from which a subscription continues after the item at this one. */
    public Position toNext() {
        return index == -1 ? this : new Position(op, index + 1);
    }

    @Override
    public int compareTo(Position other) {
        return op == other.op ? Integer.compareUnsigned(index, other.index) : Long.compareUnsigned(op, other.op);
    }

    /** Returns the form OP.INDEX, which the commands accept. */
    @Override
    public String toString() {
        return Long.toUnsignedString(op) + "." + Integer.toUnsignedString(index);
    }

    static Position readFrom(ByteBuffer buffer, int offset) {
        return new Position(buffer.getLong(offset), buffer.getInt(offset + 8));
    }

    void writeTo(ByteBuffer buffer, int offset) {
        buffer.putLong(offset, op).putInt(offset + 8, index);
    }
}
