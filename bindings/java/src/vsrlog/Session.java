package vsrlog;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;

/** Owns a native client, and completes the futures of its calls. */
final class Session {
    private final Map<Long, PendingCall<?>> pendingCalls = new ConcurrentHashMap<>();
    private final AtomicLong lastCallId = new AtomicLong();
    /** Its write lock is held while {@code client} is destroyed and set to 0. */
    private final StampedLock clientLock = new StampedLock();
    private long client = NativeLibrary.createClient();

    private Session() {
        if (client == 0) {
            throw VsrlogException.createRefusal(ErrorKind.OTHER, "cannot start the client's event loop");
        }
        Thread dispatcher = new Thread(this::dispatchCompletions, "vsrlog-completions");
        dispatcher.setDaemon(true);
        dispatcher.start();
    }

    static Session connectSession(Path configPath, ClientOptions options) {
        byte[] path = Codec.encodeText(options.toTarget(configPath));
        ByteBuffer request = Codec.allocateRequest(Codec.NO_ARGUMENTS, (long) ConnectSettings.BYTES + path.length);
        options.toSettings().writeTo(request, Arguments.BYTES);
        request.put(Arguments.BYTES + ConnectSettings.BYTES, path);
        Session session = new Session();
        try {
            session.startCall(Operation.CONNECT, request, Codec::decodeNothing).join();
            return session;
        } catch (CompletionException error) {
            session.closeSession();
            throw VsrlogException.unwrapCause(error);
        }
    }

    <T> CompletableFuture<T> startCall(Operation operation, ByteBuffer request, Codec.Decoder<T> decoder) {
        return startCall(operation, request, new PendingCall<>(decoder, PendingCall.IGNORE_FAILURE));
    }

    <T> CompletableFuture<T> startCall(Operation operation, ByteBuffer request, PendingCall<T> call) {
        return startCall(lastCallId.incrementAndGet(), operation, request, call);
    }

    <T> CompletableFuture<T> startCall(Operation operation, Arguments arguments, Codec.Decoder<T> decoder) {
        return startCall(operation, Codec.allocateRequest(arguments, 0), decoder);
    }

    /** Starts an operation whose handle is usable at once, and returns that handle. */
    long openHandle(Operation operation, ByteBuffer request) {
        long callId = lastCallId.incrementAndGet();
        PendingCall<Void> call = new PendingCall<>(Codec::decodeNothing, PendingCall.IGNORE_FAILURE);
        startCall(callId, operation, request, call);
        return callId;
    }

    void freeHandle(long handle) {
        startCall(Operation.FREE_HANDLE, Arguments.builder().handle(handle).build(), Codec::decodeNothing);
    }

    /** The dispatcher then completes the remaining futures, and destroys the client. */
    void closeSession() {
        long stamp = clientLock.readLock();
        try {
            if (client != 0) {
                NativeLibrary.closeClient(client);
            }
        } finally {
            clientLock.unlockRead(stamp);
        }
    }

    private <T> CompletableFuture<T> startCall(long callId, Operation operation, ByteBuffer request, PendingCall<T> call) {
        CompletableFuture<T> future = call.getFuture();
        pendingCalls.put(callId, call);
        boolean hasStarted = false;
        long stamp = clientLock.readLock();
        try {
            hasStarted = client != 0 && NativeLibrary.startCall(client, callId, operation.getCode(), request.array());
        } finally {
            clientLock.unlockRead(stamp);
            if (!hasStarted) {
                pendingCalls.remove(callId);
                future.completeExceptionally(VsrlogException.createRefusal(ErrorKind.CLOSED, "the client is closed"));
            }
        }
        return future;
    }

    private void dispatchCompletions() {
        for (long completion; (completion = NativeLibrary.waitForCompletion(client)) != 0; ) {
            while (!forwardCompletion(completion)) {
                CallbackPool.delayRetry();
            }
            NativeLibrary.freeCompletion(completion);
        }
        long stamp = clientLock.writeLock();
        NativeLibrary.destroyClient(client);
        client = 0;
        clientLock.unlockWrite(stamp);
    }

    /** Returns false if the heap is full. It can then be repeated. */
    private boolean forwardCompletion(long completion) {
        try {
            Long callId = NativeLibrary.getCallId(completion);
            PendingCall<?> call = pendingCalls.get(callId);
            if (call != null) {
                call.receiveCompletion(completion);
                pendingCalls.remove(callId);
            }
            return true;
        } catch (OutOfMemoryError error) {
            return false;
        }
    }
}
