package vsrlog;

/** The failure of a whole call. The failure of one account or transfer is a result instead. */
public final class VsrlogException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorKind kind;
    private final Execution execution;
    private final Position position;
    private final long nextOp;

    VsrlogException(Completion header, String message) {
        super(message);
        kind = header.errorKind();
        execution = header.execution();
        position = header.position();
        nextOp = header.nextOp();
    }

    static VsrlogException createRefusal(ErrorKind kind, String cause) {
        Completion header = new Completion(0, 0, Position.ZERO, 0, 0, kind, Execution.NOT_EXECUTED);
        return new VsrlogException(header, cause + "; the call had no effect");
    }

    /** Returns the failure of a future, with the stack trace of the thread that has waited for it. */
    static RuntimeException unwrapCause(Exception wrapper) {
        if (wrapper.getCause() instanceof VsrlogException cause) {
            cause.fillInStackTrace();
            return cause;
        }
        return new IllegalStateException("cannot decode the result of the call", wrapper.getCause());
    }

    /** Returns the cause. */
    public ErrorKind getKind() {
        return kind;
    }

    /** Returns whether the call took effect. */
    public Execution getExecution() {
        return execution;
    }

    /** Returns false only if the call had no effect, and will have none. */
    public boolean mayHaveExecuted() {
        return execution != Execution.NOT_EXECUTED;
    }

    /** Returns the position that the kind describes, or {@link Position#ZERO}. */
    public Position getPosition() {
        return position;
    }

    /** Returns the op at which the log continues after {@link ErrorKind#LOST_HISTORY}. */
    public long getNextOp() {
        return nextOp;
    }
}
