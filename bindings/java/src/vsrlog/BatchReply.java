package vsrlog;

import java.util.List;

/**
 * The reply to a batch. The failure of one item is a result, not an exception.
 *
 * @param <T> The type of a result.
 * @param op The op of a write. For a read, the last op that the answering replica had applied.
 * @param firstItemIndex The index of the batch's first item in its op, which concurrent calls can share.
 * @param timestampNs The log time of the latest write up to {@code op}, or 0 if an earlier release did not store it.
 * @param results One result for each item of the batch, in the same order.
 */
public record BatchReply<T>(long op, int firstItemIndex, long timestampNs, List<T> results) {}
