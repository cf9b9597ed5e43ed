package io.stillframe.console;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;

/** An HTTP answer. */
record HttpAnswer(HttpResponseStatus status, String contentType, byte[] body) {
    static HttpAnswer ok(String contentType, byte[] body) {
        return new HttpAnswer(HttpResponseStatus.OK, contentType, body);
    }

    static HttpAnswer text(HttpResponseStatus status, String message) {
        return new HttpAnswer(status, "text/plain; charset=utf-8", (message + "\n").getBytes(StandardCharsets.UTF_8));
    }
}
