package vsrlog;

import java.util.Map;

/**
 * A change other than a transfer, and its author.
 *
 * @param op The op of the change. An op can have several.
 * @param timestampNs The log time of that op, in Unix nanoseconds.
 * @param caller The role and the name of the certificate, as {@code client:NAME} or {@code operator:NAME}.
 * @param action What it did, such as {@code create_account}.
 * @param details The arguments of {@code action} by name.
 */
public record AuditEvent(long op, long timestampNs, String caller, String action, Map<String, String> details) {}
