package io.stillframe.console;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;

/** An HTTP answer. */
record Page(HttpResponseStatus status, String contentType, byte[] body) {
    static Page ok(String contentType, byte[] body) {
        return new Page(HttpResponseStatus.OK, contentType, body);
    }

    static Page text(HttpResponseStatus status, String message) {
        return new Page(status, "text/plain; charset=utf-8", (message + "\n").getBytes(StandardCharsets.UTF_8));
    }
}
