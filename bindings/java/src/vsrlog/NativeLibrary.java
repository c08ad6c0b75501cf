package vsrlog;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The C interface. A {@code client} and a {@code completion} are pointers. */
final class NativeLibrary {
    static {
        try {
            loadLibrary();
        } catch (IOException error) {
            throw new UncheckedIOException("cannot extract the native library to java.io.tmpdir", error);
        }
    }

    private NativeLibrary() {}

    @SuppressWarnings("restricted")
    private static void loadLibrary() throws IOException {
        String name = System.mapLibraryName("vsrlog_jni");
        Path path = Files.createTempFile("vsrlog", name);
        try (InputStream input = NativeLibrary.class.getResourceAsStream(name)) {
            if (input == null) {
                throw new UnsatisfiedLinkError("the jar lacks " + name + "; build it on this operating system");
            }
            try (OutputStream output = Files.newOutputStream(path)) {
                input.transferTo(output);
            }
            System.load(path.toAbsolutePath().toString());
        } finally {
            Files.delete(path);
        }
    }

    static native long createClient();

    static native boolean startCall(long client, long callId, int operation, byte[] request);

    static native long waitForCompletion(long client);

    static native long getCallId(long completion);

    static native byte[] copyCompletion(long completion);

    static native void freeCompletion(long completion);

    static native void closeClient(long client);

    static native void destroyClient(long client);

    static native void generateTransferIds(long[] halves);
}
