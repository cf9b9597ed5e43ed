package io.stillframe.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.rpc.FrameKind;
import io.stillframe.rpc.Frames;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class CodecTest {
    @Provide
    Arbitrary<Request> requests() {
        return Messages.requests();
    }

    @Provide
    Arbitrary<Response> responses() {
        return Messages.responses();
    }

    @Property
    void aRequestReadsBackAsItWasWritten(@ForAll("requests") Request request) {
        ByteReader in = new ByteReader(encode(request));

        assertThat(Codec.readRequest(in))
                .usingRecursiveComparison()
                .withEqualsForType(Key::equals, Key.class)
                .isEqualTo(request);
        assertThat(in.hasMore()).isFalse();
    }

    @Property
    void aResponseReadsBackAsItWasWritten(@ForAll("responses") Response response) {
        ByteReader in = new ByteReader(encode(response));

        assertThat(Codec.readResponse(in))
                .usingRecursiveComparison()
                .withEqualsForType(Key::equals, Key.class)
                .isEqualTo(response);
        assertThat(in.hasMore()).isFalse();
    }

    /** Version 0.6.0 reads no further than the nested form. */
    @Example
    void whatAMultiGetAddsFollowsAllThatThePreviousReleaseReads() {
        Request.Get get = new Request.Get(List.of(Key.of("k")), 7, true);
        ByteReader frame = new ByteReader(Frames.request(1, get));
        FrameKind.read(frame);
        frame.readVarint();
        assertThat(Codec.readRequest(frame.copy())).isEqualTo(new Request.Get(get.keys(), 7));
        assertThat(Frames.readRequest(frame)).isEqualTo(get);

        Response.Values values = new Response.Values(List.of(Version.absent(Key.of("k"))), new Validity(1, 2, 3));
        assertThat(Codec.readNestedResponse(new ByteReader(encode(values))))
                .isEqualTo(new Response.Values(values.versions()));
        assertThat(Codec.readResponse(new ByteReader(encode(values)))).isEqualTo(values);
    }

    @Property
    void aRequestLeavesTheBytesBehindItUnread(@ForAll("requests") Request request, @ForAll long behind) {
        ByteReader in = new ByteReader(
                Codec.writeRequest(new ByteWriter(0), request).writeLong(behind).toBytes());

        assertThat(Codec.readRequest(in))
                .usingRecursiveComparison()
                .withEqualsForType(Key::equals, Key.class)
                .isEqualTo(request);
        assertThat(in.readLong()).isEqualTo(behind);
    }

    @Property
    void aNestedResponseLeavesTheBytesBehindItUnread(@ForAll("responses") Response response, @ForAll long behind) {
        ByteReader in = new ByteReader(Codec.writeNestedResponse(new ByteWriter(0), response)
                .writeLong(behind)
                .toBytes());

        assertThat(Codec.readNestedResponse(in))
                .usingRecursiveComparison()
                .withEqualsForType(Key::equals, Key.class)
                .isEqualTo(response);
        assertThat(in.readLong()).isEqualTo(behind);
    }

    @Property
    void aRequestCutShortIsRefused(@ForAll("requests") Request request, @ForAll int cut) {
        byte[] whole = encode(request);
        byte[] part = Arrays.copyOf(whole, Math.floorMod(cut, whole.length));

        assertThatThrownBy(() -> Codec.readRequest(new ByteReader(part))).isInstanceOf(StillframeException.class);
    }

    @Property(tries = 10_000)
    void aDamagedResponseIsReadOrRefused(@ForAll("responses") Response response, @ForAll int at, @ForAll byte value) {
        byte[] bytes = encode(response);
        bytes[Math.floorMod(at, bytes.length)] = value;

        assertThat(catchThrowable(() -> Codec.readResponse(new ByteReader(bytes))))
                .matches(failure -> failure == null || failure instanceof StillframeException);
    }

    /** Logs hold these bytes, so a change here needs a new format version. */
    @Example
    void aWriteKeepsItsStoredForm() {
        Key key = Key.of("k");
        Write write = new Write(
                List.of(new Condition.HasVersion(key, 7)),
                List.of(Step.put(key, new byte[] {9}), new Step.Increment(key, 2), new Step.Read(key)),
                true);

        assertThat(HexFormat.of()
                        .formatHex(Codec.writeWrite(new ByteWriter(0), write).toBytes()))
                .isEqualTo("0100016b0000000000000007" + "0300016b010109000000" + "01016b02" + "02016b" + "01");
    }

    private static byte[] encode(Request request) {
        return Codec.writeRequest(new ByteWriter(0), request).toBytes();
    }

    private static byte[] encode(Response response) {
        return Codec.writeResponse(new ByteWriter(0), response).toBytes();
    }
}
