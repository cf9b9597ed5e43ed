package io.stillframe.protocol;

/** Like {@link Now}, for the writes in one span, so it needs no other range to serve. Nodes of 0.5.0 refuse it. */
public record NowIn(Span span) implements Call<Now.Reply> {}
