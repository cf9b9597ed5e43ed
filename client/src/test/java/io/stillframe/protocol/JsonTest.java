package io.stillframe.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class JsonTest {
    sealed interface Shape {
        record Dot() implements Shape {}

        record Line(Span span) implements Shape {}
    }

    record Sample(@Timestamp long asOf, @Timestamp Long maybeFrom, long doneBytes, List<Shape> shapes) {}

    @Test
    void namesAreSnakeCaseTimestampsAreStringsAndSealedTypesAreNamed() {
        Sample sample =
                new Sample(Long.MAX_VALUE, 2L, 3, List.of(new Shape.Dot(), new Shape.Line(Span.ofPrefix(Key.of("a")))));

        assertThat(new String(Json.toBytes(sample), UTF_8)).isEqualTo("""
                {"as_of":"9223372036854775807","maybe_from":"2","done_bytes":3,\
                "shapes":[{"type":"Dot"},{"type":"Line","span":{"start":"YQ==","end":"Yg=="}}]}""");
        assertThat(Json.fromBytes(Json.toBytes(sample), Sample.class)).isEqualTo(sample);
        assertThat(Json.fromBytes(Json.toBytes(new Shape.Dot()), Shape.class)).isEqualTo(new Shape.Dot());
    }

    @Test
    void aNewerVersionsFieldsAreIgnored() {
        assertThat(Json.fromBytes("{\"timestamp\":\"5\",\"added\":[1]}".getBytes(UTF_8), Now.Reply.class))
                .isEqualTo(new Now.Reply(5));
    }

    @Test
    void anythingElseIsRefused() {
        for (String json : List.of("", "null", "[]", "{}", "{\"key\":")) {
            assertThatThrownBy(() -> Json.fromBytes(json.getBytes(UTF_8), Locate.class))
                    .isInstanceOf(StillframeException.class);
        }
    }
}
