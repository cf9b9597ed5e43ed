package io.stillframe.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.state.Fences;
import org.junit.jupiter.api.Test;

class ReplyTest {
    @Test
    void onlyARestoreThatWillEndInvitesARetry() {
        assertThat(textOf(Fences.REFUSAL)).startsWith("UNAVAILABLE ");
        assertThat(textOf(Response.Failure.NO_STATE_THEN)).startsWith("TOOOLD ");
    }

    private static String textOf(Response.Failure failure) {
        return ((Reply.Failure) Reply.failure(new StillframeException(failure.code(), failure.message()))).text();
    }
}
