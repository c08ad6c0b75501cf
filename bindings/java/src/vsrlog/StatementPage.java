package vsrlog;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * Consecutive rows of a statement.
 *
 * @param account The account as it was created.
 * @param openingTotals The totals before the earliest of {@code rows}, or at their position if there are none.
 * @param rows The rows, in the order of the statement.
 * @param lastOp Neither this page nor a later one has a transfer after this op.
 * @param firstAvailableOp If this is above 1, a statement without a start time lacks the earlier ops. They are deleted,
 *     or release 0.1.0 stored them.
 * @param cursor The argument of {@link LedgerClient#continueStatement}, unless this is the last page. It can be stored,
 *     and any client can use it.
 */
public record StatementPage(
        Account account,
        AccountTotals openingTotals,
        List<StatementRow> rows,
        long lastOp,
        long firstAvailableOp,
        Optional<byte[]> cursor) {
    static StatementPage decodeResult(Completion completion, ByteBuffer data) {
        StatementHeader header = StatementHeader.readFrom(data, data.position());
        byte[] cursor = new byte[(int) header.cursorSizeBytes()];
        data.position(data.position() + StatementHeader.BYTES).get(cursor);
        return new StatementPage(
                header.account(),
                header.openingTotals(),
                Codec.decodeItems(data, StatementRow.BYTES, StatementRow::readFrom),
                header.lastOp(),
                header.firstAvailableOp(),
                cursor.length == 0 ? Optional.empty() : Optional.of(cursor));
    }
}
