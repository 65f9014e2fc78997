ARG BASE=python:3.13-slim
FROM $BASE
RUN useradd --create-home solver
USER solver
WORKDIR /task
COPY --chown=solver median.py .
