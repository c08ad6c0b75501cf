package vsrlog;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * An unsigned integer of 128 bits: an id, a reference or a total.
 *
 * @param high The upper 64 bits.
 * @param low The lower 64 bits.
 */
public record Uint128(long high, long low) implements Comparable<Uint128> {
    /** As an optional field, it means that the field is unset. */
    public static final Uint128 ZERO = new Uint128(0, 0);

    static final int BYTES = 16;

    /** Converts a number that is not negative. */
    public static Uint128 of(long value) {
        Codec.checkRange("value", value, Long.MAX_VALUE);
        return new Uint128(0, value);
    }

    /** Converts a UUID. */
    public static Uint128 of(UUID value) {
        return new Uint128(value.getMostSignificantBits(), value.getLeastSignificantBits());
    }

    /** Converts a number from 0 to 2^128 - 1. */
    public static Uint128 of(BigInteger value) {
        if (value.signum() < 0 || value.bitLength() > 128) {
            throw new IllegalArgumentException("value is " + value + ", expected 0 to 2^128 - 1");
        }
        return new Uint128(value.shiftRight(64).longValue(), value.longValue());
    }

    /** Returns the UUID with the same bits. */
    public UUID toUuid() {
        return new UUID(high, low);
    }

    /** Returns the same number. */
    public BigInteger toBigInteger() {
        return new BigInteger(1, ByteBuffer.allocate(BYTES).putLong(high).putLong(low).array());
    }

    @Override
    public int compareTo(Uint128 other) {
        return high == other.high ? Long.compareUnsigned(low, other.low) : Long.compareUnsigned(high, other.high);
    }

    /** Returns the decimal form. */
    @Override
    public String toString() {
        return toBigInteger().toString();
    }

    static Uint128 readFrom(ByteBuffer buffer, int offset) {
        return new Uint128(buffer.getLong(offset + 8), buffer.getLong(offset));
    }

    void writeTo(ByteBuffer buffer, int offset) {
        buffer.putLong(offset, low).putLong(offset + 8, high);
    }
}
