package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func init() { root.AddCommand(pullCommand(), imagesCommand()) }

// registryFlags have no flag for the password, which would show in process listings.
type registryFlags struct{ username string }

func (r *registryFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&r.username, "registry-user", "", "the user of the image's registry; the password is in SWARMBOX_REGISTRY_PASSWORD (default: what docker login has saved)")
}

func (r *registryFlags) auth() *apiv1.RegistryAuth {
	if r.username == "" {
		return nil
	}
	return &apiv1.RegistryAuth{Username: r.username, Password: os.Getenv("SWARMBOX_REGISTRY_PASSWORD")}
}

func imagesCommand() *cobra.Command {
	list := &cobra.Command{Use: "images", Short: "List the images that have been pulled or built, or remove some", Args: cobra.NoArgs}
	remove := &cobra.Command{
		Use:   "rm [flags] IMAGE...",
		Short: "Forget images, or delete snapshots",
		Long: `Forget each name. Its sandboxes go on, and a later create pulls it again.

Layers that no other image, snapshot or sandbox has are deleted within a day.`,
		Args: cobra.MinimumNArgs(1),
	}
	var registry registryFlags
	registry.add(remove.Flags())
	list.AddCommand(withSession(remove, func(ctx context.Context, s session, names []string) (err error) {
		for _, name := range names {
			err = errors.Join(err, s.RemoveImage(ctx, name, registry.auth()))
		}
		return err
	}))
	return withSession(withJSON(list), func(ctx context.Context, s session, _ []string) error {
		images, err := s.ListImages(ctx)
		if err == nil {
			s.show.Images(images)
		}
		return err
	})
}

func pullCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pull [flags] IMAGE...",
		Short: "Make images ready ahead of a run",
		Long: `Fetch each image from its registry into the cluster, and print its digest.

A create does this by itself. Doing it first keeps the wait out of a run, and finds a wrong name early.`,
		Example: "  swarmbox pull python:3.13-slim ghcr.io/acme/tasks:v7",
		Args:    cobra.MinimumNArgs(1),
	}
	var registry registryFlags
	registry.add(cmd.Flags())
	return withSession(withJSON(cmd), func(ctx context.Context, s session, names []string) error {
		for _, name := range names {
			image, err := s.PrepareImage(ctx, name, registry.auth())
			s.progress.End()
			if err != nil {
				return err
			}
			s.show.Image(image)
		}
		return nil
	})
}
