package io.stillframe.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TranscriptTest {
    @ParameterizedTest
    @EnumSource(names = {"VALKEY", "STILLFRAME"})
    void theGatewayAnswersAsRecorded(Transcript transcript) throws IOException {
        try (TestGateway server = new TestGateway()) {
            transcript.replay(server.gateway.port());
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyCommandIsInATranscript(Command command) throws IOException {
        Transcript transcript = command.label().startsWith("sf.") ? Transcript.STILLFRAME : Transcript.VALKEY;
        List<Command> used = Stream.concat(transcript.commands().stream(), Transcript.EXPIRY.commands().stream())
                .map(line -> Command.find(line.split(" ", 2)[0]))
                .toList();

        assertThat(used).contains(command);
    }
}
