package io.stillframe.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.stillframe.protocol.TakePermit.Permit;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a {@link Directive}.
 *
 * @param first the permit of the first attempt, which identifies the directive
 */
public record RunOnce(
        Permit first, Permit permit, int decider, String subject, boolean takesTurns, String kind, JsonNode call)
        implements Call<RunOnce.Outcome> {
    /**
     * The decider's own word, unlike a failure of the call, which may come from anywhere on the way.
     *
     * @param reply the reason, if it is a refusal
     * @param refusal ISSUED_TOO_LONG_AGO asks for another attempt, with a new permit
     */
    public record Outcome(JsonNode reply, @Nullable ErrorCode refusal) {
        public static Outcome of(Object reply) {
            return new Outcome(new POJONode(reply), null);
        }

        public static Outcome refused(ErrorCode code, String reason) {
            return new Outcome(new TextNode(reason), code);
        }

        public JsonNode replyOrThrow() {
            if (refusal != null) {
                throw new StillframeException(refusal, reply.asText());
            }
            return reply;
        }
    }

    /** The same attempt, for its last hop. */
    public RunOnce forReceiver() {
        return new RunOnce(first, permit, Directive.RECEIVER, subject, takesTurns, kind, call);
    }
}
