package vsrlog;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What the certificates of a name may do.
 *
 * @param permissions A combination of the constants of {@link Permission}.
 * @param ledgers The ledgers in which they apply. Without any, they apply in all ledgers.
 */
public record Grant(int permissions, List<Integer> ledgers) {
    static Map<String, Grant> decodeResult(Completion header, ByteBuffer data) {
        Map<String, Grant> grants = new LinkedHashMap<>();
        while (data.hasRemaining()) {
            String subject = Codec.readText(data);
            int permissions = data.getInt();
            grants.put(subject, new Grant(permissions, IntStream.range(0, data.getInt()).mapToObj(index -> data.getInt()).toList()));
        }
        return Collections.unmodifiableMap(grants);
    }
}
