# NeMo Gym could not use an image whose entrypoint ends

**Found by** a model that compared the adapters with their frameworks' source.

**How it showed.** An image with `ENTRYPOINT ["bash"]` raised `SandboxCreateError`.

**Cause.** The adapter failed as a container would. NeMo Gym 0.4.0's own providers never ask for the image's entrypoint.

**Fix.** It is still started, as the manual had promised, and its end is no error. An end that the platform may have caused still fails the create, which a model that read the first fix found missing.

**Test.** `test_nemo_gym_in_an_image_whose_entrypoint_ends` and `test_an_entrypoint_that_the_platform_held_up_has_not_failed`.

**Cost.** An entrypoint that fails goes unreported there.
