/* The native methods of vsrlog.NativeLibrary. Each forwards to one function of the C interface. */

#include <jni.h>
#include <stdlib.h>

#include "vsrlog.h"

#define NATIVE_METHOD(type, name) JNIEXPORT type JNICALL Java_vsrlog_NativeLibrary_##name

static void throw_out_of_memory(JNIEnv *env) {
    jclass error_class = (*env)->FindClass(env, "java/lang/OutOfMemoryError");
    if (error_class != NULL) (*env)->ThrowNew(env, error_class, "cannot allocate a native buffer");
}

NATIVE_METHOD(jlong, createClient)(JNIEnv *env, jclass owner) {
    return (jlong)vsrlog_create_client();
}

/* The request is the arguments, followed by the items. */
NATIVE_METHOD(jboolean, startCall)
(JNIEnv *env, jclass owner, jlong client, jlong call_id, jint operation, jbyteArray request) {
    size_t size = (size_t)(*env)->GetArrayLength(env, request) - sizeof(VsrlogArguments);
    jbyte *bytes = (*env)->GetByteArrayElements(env, request, NULL);
    if (bytes == NULL) {
        if (!(*env)->ExceptionCheck(env)) throw_out_of_memory(env);
        return JNI_FALSE;
    }
    bool has_started = vsrlog_start_call((VsrlogClient *)client, (uint64_t)call_id, (uint8_t)operation,
                                         (VsrlogArguments *)bytes, (uint8_t *)bytes + sizeof(VsrlogArguments), size);
    (*env)->ReleaseByteArrayElements(env, request, bytes, JNI_ABORT);
    return has_started;
}

NATIVE_METHOD(jlong, waitForCompletion)(JNIEnv *env, jclass owner, jlong client) {
    return (jlong)vsrlog_wait_for_completion((VsrlogClient *)client);
}

NATIVE_METHOD(jlong, getCallId)(JNIEnv *env, jclass owner, jlong completion) {
    return (jlong)((VsrlogCompletion *)completion)->call_id;
}

/* Returns the header, followed by the data. */
NATIVE_METHOD(jbyteArray, copyCompletion)(JNIEnv *env, jclass owner, jlong completion) {
    uint64_t size = sizeof(VsrlogCompletion) + ((VsrlogCompletion *)completion)->size_bytes;
    if (size > INT32_MAX) {
        throw_out_of_memory(env);
        return NULL;
    }
    jbyteArray bytes = (*env)->NewByteArray(env, (jsize)size);
    if (bytes != NULL) (*env)->SetByteArrayRegion(env, bytes, 0, (jsize)size, (jbyte *)completion);
    return bytes;
}

NATIVE_METHOD(void, freeCompletion)(JNIEnv *env, jclass owner, jlong completion) {
    vsrlog_free_completion((VsrlogCompletion *)completion);
}

NATIVE_METHOD(void, closeClient)(JNIEnv *env, jclass owner, jlong client) {
    vsrlog_close_client((VsrlogClient *)client);
}

NATIVE_METHOD(void, destroyClient)(JNIEnv *env, jclass owner, jlong client) {
    vsrlog_destroy_client((VsrlogClient *)client);
}

/* Writes the low and the high half of each id. */
NATIVE_METHOD(void, generateTransferIds)(JNIEnv *env, jclass owner, jlongArray halves) {
    size_t count = (size_t)(*env)->GetArrayLength(env, halves) / 2;
    jlong *elements = (*env)->GetLongArrayElements(env, halves, NULL);
    if (elements == NULL) {
        if (!(*env)->ExceptionCheck(env)) throw_out_of_memory(env);
        return;
    }
    vsrlog_generate_transfer_ids((VsrlogUint128 *)elements, count);
    (*env)->ReleaseLongArrayElements(env, halves, elements, 0);
}
