# Contended keys got other clients' writes refused

**Found by** a tester of an operator's work, on real processes of 0.7.0.

**How it showed.** Beside 900 connections that contended for six keys, 134 of 1,708 writes to other ranges got `OVERLOADED`.

**Cause, fix and tests** are those of [the contended writes' own refusals](contended-msets-get-overloaded.md). Afterwards none of
3,198 such writes had an error, and the longest took 0.1 s.
