package io.stillframe.archive.destination;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.utils.AttributeMap;

/**
 * Makes each kind of S3 call once, answered from memory. The SDK's first use loads some 2,900 classes, which takes
 * seconds of a core and makes the JVM throw compiled code away. A node pays that as it starts, and not under traffic as
 * its first backup begins. Nothing is sent, and no real credentials are looked for. See {@code journal/first-backup.md}.
 */
final class S3Rehearsal implements SdkHttpClient {
    private static final String NAME = "data/rehearsal/file";

    private S3Rehearsal() {}

    static void run() {
        S3Clients.Transport unconnected = http -> {
            http.build().close();
            return new SdkHttpClient.Builder<Apache5HttpClient.Builder>() {
                @Override
                public SdkHttpClient buildWithDefaults(AttributeMap defaults) {
                    return new S3Rehearsal();
                }
            };
        };
        S3Location location = S3Location.parse("s3://rehearsal?region=us-east-1");
        StaticCredentialsProvider credentials =
                StaticCredentialsProvider.create(AwsBasicCredentials.create("none", "none"));
        S3Clients clients = new S3Clients(location, credentials, S3Clients.Timeouts.DEFAULT, unconnected);
        try (Destination destination = new S3Destination(location, clients)) {
            byte[] content = new byte[1];
            destination.putInExistingFolder(NAME, Parts.of(content), UploadLimits.patient(0));
            destination.putIfAbsent(NAME, content);
            destination.read(NAME, 0, 1);
            destination.list(Layout.DATA);
            destination.delete(List.of(NAME));
            destination.whyLocked(NAME);
            destination.whyFilesMayBeLost(Duration.ZERO);
        }
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                ContentStreamProvider sent = request.contentStreamProvider().orElse(InputStream::nullInputStream);
                sent.newStream().transferTo(OutputStream.nullOutputStream());
                return answerTo(request.httpRequest());
            }

            @Override
            public void abort() {}
        };
    }

    @Override
    public void close() {}

    private static HttpExecuteResponse answerTo(SdkHttpRequest request) {
        if (request.firstMatchingHeader("If-None-Match").isPresent()) {
            return answer(412, "<Error><Code>PreconditionFailed</Code></Error>");
        }
        if (request.rawQueryParameters().containsKey("list-type")) {
            return answer(
                    200, "<ListBucketResult><Contents><Key>data/a</Key><Size>1</Size></Contents></ListBucketResult>");
        }
        return answer(200, request.method() == SdkHttpMethod.POST ? "<DeleteResult/>" : "");
    }

    private static HttpExecuteResponse answer(int status, String body) {
        return HttpExecuteResponse.builder()
                .response(SdkHttpResponse.builder().statusCode(status).build())
                .responseBody(AbortableInputStream.create(new ByteArrayInputStream(body.getBytes(UTF_8))))
                .build();
    }
}
