package vsrlog;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The events of whole ops, in log order.
 *
 * @param events It is empty only if no further event matches so far.
 * @param nextOp The {@link AuditFilter#firstOp} of the next page.
 */
public record AuditPage(List<AuditEvent> events, long nextOp) {
    static AuditPage decodeResult(Completion header, ByteBuffer data) {
        List<AuditEvent> events = new ArrayList<>();
        while (data.hasRemaining()) {
            events.add(new AuditEvent(data.getLong(), data.getLong(), Codec.readText(data), Codec.readText(data), readDetails(data)));
        }
        return new AuditPage(Collections.unmodifiableList(events), header.position().op());
    }

    private static Map<String, String> readDetails(ByteBuffer data) {
        Map<String, String> details = new LinkedHashMap<>();
        for (int count = data.getInt(); count > 0; count--) {
            details.put(Codec.readText(data), Codec.readText(data));
        }
        return Collections.unmodifiableMap(details);
    }
}
