package vsrlog;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Converts between objects and the buffers of the C interface. A request is its arguments, followed by its items. */
final class Codec {
    static final Arguments NO_ARGUMENTS = Arguments.builder().build();

    /** Reads the result of a call from the remaining bytes of {@code data}. */
    interface Decoder<T> {
        T decodeResult(Completion header, ByteBuffer data);
    }

    interface ItemReader<T> {
        T readFrom(ByteBuffer buffer, int offset);
    }

    interface ItemWriter<T> {
        void writeTo(T item, ByteBuffer buffer, int offset);
    }

    private Codec() {}

    static void checkRange(String name, long value, long maxValue) {
        if (value < 0 || value > maxValue) {
            throw new IllegalArgumentException(name + " is " + value + ", expected 0 to " + maxValue);
        }
    }

    static ByteBuffer wrapBytes(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns a buffer whose position follows the arguments. */
    static ByteBuffer allocateRequest(Arguments arguments, long itemBytes) {
        checkRange("the size of the items", itemBytes, Integer.MAX_VALUE / 2);
        ByteBuffer request = wrapBytes(new byte[Arguments.BYTES + (int) itemBytes]);
        arguments.writeTo(request, 0);
        return request.position(Arguments.BYTES);
    }

    static <T> ByteBuffer encodeItems(Arguments arguments, List<T> items, int itemBytes, ItemWriter<T> writer) {
        ByteBuffer request = allocateRequest(arguments, (long) items.size() * itemBytes);
        int offset = Arguments.BYTES;
        for (T item : items) {
            writer.writeTo(item, request, offset);
            offset += itemBytes;
        }
        return request;
    }

    static ByteBuffer encodeRecords(Arguments arguments, List<byte[]> records) {
        long size = 0;
        for (byte[] record : records) {
            size += (long) Integer.BYTES + record.length;
        }
        ByteBuffer request = allocateRequest(arguments, size);
        records.forEach(record -> request.putInt(record.length).put(record));
        return request;
    }

    /** Unlike {@code String.getBytes}, it refuses a lone surrogate, so that different texts stay different. */
    static byte[] encodeText(String text) {
        try {
            ByteBuffer buffer = StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(text));
            byte[] bytes = new byte[buffer.remaining()];
            buffer.get(bytes);
            return bytes;
        } catch (CharacterCodingException error) {
            throw new IllegalArgumentException("the text has a lone surrogate: " + text, error);
        }
    }

    /** Reads a size, and a text of that size. */
    static String readText(ByteBuffer data) {
        byte[] bytes = new byte[data.getInt()];
        data.get(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }

    static Void decodeNothing(Completion header, ByteBuffer data) {
        return null;
    }

    static Position decodePosition(Completion header, ByteBuffer data) {
        return header.position();
    }

    static <T> List<T> decodeItems(ByteBuffer data, int itemBytes, ItemReader<T> reader) {
        List<T> items = new ArrayList<>(data.remaining() / itemBytes);
        for (int offset = data.position(); offset < data.limit(); offset += itemBytes) {
            items.add(reader.readFrom(data, offset));
        }
        return Collections.unmodifiableList(items);
    }

    static List<LogRecord> decodeRecords(Completion header, ByteBuffer data) {
        List<LogRecord> records = new ArrayList<>();
        while (data.hasRemaining()) {
            RecordHeader fields = RecordHeader.readFrom(data, data.position());
            byte[] body = new byte[(int) fields.sizeBytes()];
            data.position(data.position() + RecordHeader.BYTES).get(body);
            records.add(new LogRecord(fields.position(), fields.timestampNs(), body));
        }
        return Collections.unmodifiableList(records);
    }
}
